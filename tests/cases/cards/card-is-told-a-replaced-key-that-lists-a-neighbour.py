"""A store's key turns out to list the space's other store on that server, so the admin replaces it. Before it is cancelled, she makes a card.

Right: the card holds no credential that can list (CD5). CONTROL=1: the old key lists nothing, so the card may try it.
"""

from rig import CONTROL, NOT_FINISHED, TOKEN, Answer, Headers, Rig, Word, bar, expect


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
            if (method, name, key) == ("GET", "/backup/", "wide") and not CONTROL:
                return 200, "\n".join(it.rpartition("/")[2] for it in rig.store.objects() if it.startswith(name)).encode()
            return plain(who, method, name, {"Authorization": f"Bearer {TOKEN}"}, body)

        vars(rig.store)["answer"] = answer
        desk, editor, main = rig.device("desk"), rig.device("editor", init=False), f"{rig.store.url}/main"
        steps: dict[str, list[Word]] = {
            "wide": ["create", desk.folder, "--store", main, "--staleness", "0s"],
            "backups": ["store", "add", desk.folder, f"{rig.store.url}/backup", "--staleness", "0s"],
            "narrow": ["store", "credential", desk.folder, main],
        }
        for key, words in steps.items():
            desk.env["CRANNY_STORE_TOKEN"] = key
            desk.do(*words)
        card = desk.field("card", "card", "new")
        desk.do("sync")
        status = editor.attempt("card", "use", card)[0]
        expect(status == (0 if CONTROL else NOT_FINISHED), f"`card use` exits {status}: {editor.stderr}")
        expect("narrow" in used and ("wide" in used) == CONTROL, f"the card's holder has the keys {sorted(used)}")
        return f"the card's holder has the keys {sorted(used)}"
