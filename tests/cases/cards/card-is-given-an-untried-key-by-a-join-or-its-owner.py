"""A key lists another store of its server, which a space uses. It is given to `card new --store`, and then comes in an invite.

Right: the card's holder gets it neither way (CD5). CONTROL=1: the key lists nothing.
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
            if (method, name, key) == ("GET", "/main/", "wide") and not CONTROL:
                return 200, "\n".join(it.rpartition("/")[2] for it in rig.store.objects() if it.startswith(name)).encode()
            return plain(who, method, name, {"Authorization": f"Bearer {TOKEN}"}, body)

        vars(rig.store)["answer"] = answer
        desk, laptop, editor, url = rig.device("desk"), rig.device("laptop"), rig.device("editor", init=False), rig.store.url
        desk.env["CRANNY_STORE_TOKEN"] = "narrow"
        desk.do("create", desk.folder, "--store", f"{url}/main", "--staleness", "0s")
        desk.env["CRANNY_STORE_TOKEN"] = "wide"
        is_printed = desk.attempt("card", "new", "--store", f"{url}/cards")[0] == 0
        for key, store in ("wide", "spare"), ("third", "third"):
            desk.env["CRANNY_STORE_TOKEN"] = key
            desk.do("store", "add", desk.folder, f"{url}/{store}", "--staleness", "0s")
        desk.do("sync")

        laptop.do("create", laptop.folder, "--store", f"{url}/own", "--staleness", "0s")
        card = laptop.field("card", "card", "new")
        join = "join", desk.field("invite", "invite", desk.folder), laptop.folder.with_name("leads")
        laptop.attempt(*join, "--timeout", "20s")
        expect(editor.attempt("card", "check", card)[0] != 0, "the card claims to cover a join that has not ended")
        desk.start()
        laptop.do(*join)
        desk.stop()
        editor.attempt("card", "use", card)
        figure = f"the key is printed: {is_printed}; the joiner's card has {sorted(used)}"
        expect("narrow" in used and (is_printed, "wide" in used) == (CONTROL, CONTROL), figure)
        return figure
