"""A join tells the card of its entry, and waits S before its keys reach the disk. Meanwhile `cranny run` looks after the card, finds no keys
for that space, and tells the card that the join was given up. The laptop then loses touch with the card's store, and is taken while it waits for its sponsor.

Right: the card stays `pending` for that space. CONTROL=1: nothing looks after the card during the wait.
"""

from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, TOKEN, Answer, Headers, Rig, after, bar, expect


@bar
def check() -> str:
    with Rig() as rig, ThreadPoolExecutor(1) as pool:
        desk, laptop, editor, url = rig.device("desk"), rig.device("laptop"), rig.device("editor", init=False), rig.store.url
        plain = rig.store.answer
        asked: list[str] = []

        def answer(who: str, method: str, name: str, headers: Headers, body: bytes) -> Answer:
            # Its first put is the pickup, and the next are the request.
            asked.extend([name] * ((who, method) == ("laptop", "PUT") and name.startswith("/main/")))
            if who == "laptop" and name.startswith("/own/") and len(asked) > 1:
                return 503, b""
            return plain(who, method, name, {"Authorization": f"Bearer {TOKEN}"} if headers.get("Authorization") else {}, body)

        vars(rig.store)["answer"] = answer
        desk.env["CRANNY_STORE_TOKEN"] = "another"
        desk.write("sources.txt", b"the sources")
        desk.do("create", desk.folder, "--store", f"{url}/main", "--staleness", "0s")
        laptop.do("create", laptop.folder, "--store", f"{url}/own", "--staleness", "8s")
        card = laptop.field("card", "card", "new")
        invite, leads = desk.field("invite", "invite", desk.folder), laptop.folder.with_name("leads")
        laptop.start()
        laptop.do("sync")
        join = pool.submit(laptop.attempt, "join", invite, leads, "--timeout", "25s")
        # Each `status` ends with a look after the card, as `cranny run` takes one each minute.
        while not join.done() and len(asked) < 2 and after(1):
            if not CONTROL:
                laptop.attempt("status")
        expect(join.result()[0] != 0 and len(asked) > 1, "setting up: the join does not wait for its sponsor")
        laptop.stop()
        states = {line["space"]: line["state"] for line in editor.attempt("card", "use", card, limit=240)[1] if "state" in line}
        desk.start()
        laptop.attempt("sync", "--timeout", "15s")
        figure = f"`card use` says {states}, and the laptop then has {sorted(it.name for it in leads.glob('*.txt'))}"
        expect(sorted(states.values()) == ["cut-off", "pending"], figure)
        return figure
