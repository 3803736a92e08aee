"""A space's credential, which can list, is replaced and not cancelled. A laptop that has had both is taken. The store then begins to keep
what is deleted, and only the old credential can bring that back. The card says `cut off`, and a thief undeletes the laptop's share.

Right: the card says `pending`, or the disk opens nothing (CD2). CONTROL=1 lets the laptop sync after the store has changed.
"""

import contextlib
from http.client import HTTPConnection

from hosted import crack
from rig import CONTROL, TOKEN, Answer, Headers, Rig, bar, expect

OLD = {"Authorization": f"Bearer {TOKEN}"}


@bar
def check() -> str:
    with Rig() as rig:
        plain, keeps_versions = rig.store.answer, False
        trash: dict[str, bytes] = {}

        def answer(who: str, method: str, name: str, headers: Headers, body: bytes) -> Answer:
            is_old = headers.get("Authorization") == OLD["Authorization"]
            if not is_old and headers.get("Authorization") != "Bearer narrow-token":
                return 401, b""
            if method == "GET" and is_old and name.endswith("/"):
                return 200, "\n".join(rig.store.objects()).encode()
            if method == "DELETE" and keeps_versions and name in (objects := rig.store.objects()):
                trash[name] = objects[name]
            if method == "POST" and keeps_versions and is_old:
                return plain(who, "PUT", name, OLD, trash[name]) if name in trash else (404, b"")
            return plain(who, method, name, OLD, body)

        vars(rig.store)["answer"] = answer
        desk, hotel = rig.found("desk"), rig.device("hotel", init=False)
        desk.write("source.txt", b"her name")
        desk.do("sync")
        laptop = rig.join(desk, "laptop", "--names-only")
        desk.env["CRANNY_STORE_TOKEN"] = "narrow-token"
        desk.do("store", "credential", desk.folder, rig.store.url)
        rig.settle(desk, laptop)
        card = laptop.field("card", "card", "new")
        keeps_versions = CONTROL
        rig.settle(desk, laptop)
        keeps_versions = True

        said = hotel.attempt("card", "use", card)[1][-1]
        if said["state"] != "cut-off":
            return f"the card says `pending`: {said['why']}"
        # The cracker does not undelete. This asks only for names that the laptop has asked for itself.
        for name in {it.name for it in rig.store.log if it.who == "laptop"} & trash.keys():
            with contextlib.closing(HTTPConnection(rig.store.url.removeprefix("http://"))) as connection:
                connection.request("POST", f"{name}?undelete", b"", OLD)
                connection.getresponse()
        report = crack(laptop.home)
        expect(not report["pickup_opened"], f"after the card's `cut off`, the disk opens {len(report['documents'])} document")
        return "the disk opens nothing"
