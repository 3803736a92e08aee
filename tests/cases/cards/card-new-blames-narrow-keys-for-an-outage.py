"""A space has two stores on one server, each with a narrow token of its own. The one for content is out when a colleague joins, and
makes a card. The home's token has never been tried there, so no card may have it yet.

Right: `card new` exits 75 and names the store that is out, and works once that is back. CONTROL=1 leaves the outage out.
"""

from rig import CONTROL, NOT_FINISHED, TOKEN, Answer, Headers, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        plain, is_out = rig.store.answer, False

        def answer(who: str, method: str, name: str, headers: Headers, body: bytes) -> Answer:
            store = name.split("/")[1]
            if is_out and store == "content":
                return 502, b""
            if headers.get("Authorization") != f"Bearer {store}-token":
                return 401, b""
            return plain(who, method, name, {"Authorization": f"Bearer {TOKEN}"}, body)

        vars(rig.store)["answer"] = answer
        desk, laptop, content = rig.device("desk"), rig.device("laptop"), f"{rig.store.url}/content"
        desk.env["CRANNY_STORE_TOKEN"] = "home-token"
        desk.do("create", desk.folder, "--store", f"{rig.store.url}/home", "--staleness", "0s")
        desk.env["CRANNY_STORE_TOKEN"] = "content-token"
        desk.do("store", "add", desk.folder, content, "--staleness", "0s", "--content-only")
        del desk.env["CRANNY_STORE_TOKEN"], laptop.env["CRANNY_STORE_TOKEN"]
        invite, is_out = desk.field("invite", "invite", desk.folder), not CONTROL
        desk.start()
        laptop.do("join", invite, laptop.folder)
        desk.stop()
        status, said = laptop.attempt("card", "new")[0], laptop.stderr
        figure = f"`card new` exits {status}: {said}"
        expect(status == 0 or status == NOT_FINISHED and content in said, figure)
        is_out = False
        desk.do("card", "check", laptop.field("card", "card", "new"))
        return figure
