"""A home store's key lists the space's store for content only, on the same server. An invite names only the home, so a joiner tells its card that key.

Right: the card's holder does not get it. CONTROL=1: the key lists nothing.
"""

from rig import CONTROL, TOKEN, Answer, Headers, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        plain = rig.store.answer
        used: set[str] = set()

        def answer(who: str, method: str, name: str, headers: Headers, body: bytes) -> Answer:
            key = (headers.get("Authorization") or "").removeprefix("Bearer ")
            if who == "editor":
                used.add(key)
            if not key:
                return 401, b""
            if (method, name, key) == ("GET", "/bulk/", "wide") and not CONTROL:
                return 200, "\n".join(it.rpartition("/")[2] for it in rig.store.objects() if it.startswith(name)).encode()
            return plain(who, method, name, {"Authorization": f"Bearer {TOKEN}"}, body)

        vars(rig.store)["answer"] = answer
        desk, laptop, editor, url = rig.device("desk"), rig.device("laptop"), rig.device("editor", init=False), rig.store.url
        desk.env["CRANNY_STORE_TOKEN"] = "wide"
        desk.do("create", desk.folder, "--store", f"{url}/main", "--staleness", "0s")
        desk.env["CRANNY_STORE_TOKEN"] = "narrow"
        desk.do("store", "add", desk.folder, f"{url}/bulk", "--content-only", "--staleness", "0s")

        laptop.do("create", laptop.folder, "--store", f"{url}/own", "--staleness", "0s")
        card = laptop.field("card", "card", "new")
        join = "join", desk.field("invite", "invite", desk.folder), laptop.folder.with_name("leads")
        laptop.attempt(*join, "--timeout", "20s")
        expect(editor.attempt("card", "check", card)[0] != 0, "the card claims to cover a join that has not ended")
        desk.start()
        laptop.do(*join)
        desk.stop()
        editor.attempt("card", "use", card)
        figure = f"the joiner's card has {sorted(used)}"
        expect(("wide" in used) == CONTROL, figure)
        return figure
