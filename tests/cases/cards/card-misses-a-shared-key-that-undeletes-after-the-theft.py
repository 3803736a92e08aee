"""A laptop has a narrow login of its own, and its disk keeps the space's shared credential too. After it is taken, the store begins to
keep what is deleted, and only the shared credential can bring that back.

Right: the card says `pending`. CONTROL=1 leaves the store as it was, and the card must then cut the laptop off.
"""

from rig import CONTROL, TOKEN, Answer, Headers, Rig, bar, expect

SHARED = {"Authorization": f"Bearer {TOKEN}"}


@bar
def check() -> str:
    with Rig() as rig:
        plain, keeps_versions = rig.store.answer, False
        trash: dict[str, bytes] = {}

        def answer(who: str, method: str, name: str, headers: Headers, body: bytes) -> Answer:
            login = headers.get("Authorization")
            if login not in ("Bearer narrow-token", SHARED["Authorization"]):
                return 401, b""
            if method == "DELETE" and keeps_versions and name in (objects := rig.store.objects()):
                trash[name] = objects[name]
            if method == "POST" and keeps_versions and login == SHARED["Authorization"]:
                return plain(who, "PUT", name, SHARED, trash[name]) if name in trash else (404, b"")
            return plain(who, method, name, SHARED, body)

        rig.store.answer = answer  # type: ignore[method-assign]
        desk, hotel = rig.found("desk"), rig.device("hotel", init=False)
        laptop = rig.join(desk, "laptop", "--names-only")
        laptop.env["CRANNY_STORE_TOKEN"] = "narrow-token"
        laptop.do("store", "login", rig.store.url)
        card = laptop.field("card", "card", "new")
        rig.settle(desk, laptop)
        keeps_versions = not CONTROL

        _, lines = hotel.attempt("card", "use", card)
        expect((lines[-1]["state"] == "cut-off") == CONTROL, f"the card says {lines[-1]}")
        return f"the card says {lines[-1]}"
