"""A card is not told a space's key before a join has ended. Here the card's store goes out just as it has heard of a join, which fails.
The laptop's user then gives up, or joins again.

Right: the card does not stay `pending` over the entry that failed. CONTROL=1: all stores have one key, which is printed on the card.
"""

from rig import CONTROL, TOKEN, Answer, Headers, Rig, bar, expect


def run(joins_again: bool) -> None:
    with Rig() as rig:
        plain = rig.store.answer
        puts_left = [-1]

        def answer(who: str, method: str, name: str, headers: Headers, body: bytes) -> Answer:
            if name.startswith("/own/") and puts_left[0] == 0:
                return 503, b""
            puts_left[0] -= name.startswith("/own/") and method == "PUT"
            return plain(who, method, name, {"Authorization": f"Bearer {TOKEN}"} if headers.get("Authorization") else {}, body)

        vars(rig.store)["answer"] = answer
        desk, laptop, editor, url = rig.device("desk"), rig.device("laptop"), rig.device("editor", init=False), rig.store.url
        desk.env["CRANNY_STORE_TOKEN"] = TOKEN if CONTROL else "another"
        desk.do("create", desk.folder, "--store", f"{url}/main", "--staleness", "0s")
        laptop.do("create", laptop.folder, "--store", f"{url}/own", "--staleness", "0s")
        card = laptop.field("card", "card", "new")
        join = "join", desk.field("invite", "invite", desk.folder), laptop.folder.with_name("leads")
        # The record and its receipt.
        puts_left[0] = 2
        expect(laptop.attempt(*join, "--timeout", "10s")[0] != 0 and puts_left == [0], "setting up: the join does not fail")
        puts_left[0] = -1
        if joins_again:
            desk.start()
            laptop.do(*join)
            desk.stop()
        laptop.do("sync")
        status, lines = editor.attempt("card", "use", card)
        expect((status, len(lines)) == (0, 2), f"`card use` exits {status} with {lines}")


@bar
def check() -> str:
    for joins_again in False, True:
        run(joins_again)
    return "the card cuts off"
