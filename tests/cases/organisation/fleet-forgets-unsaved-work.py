"""One of Dan's two spaces has a store that is full, and a change that is on his laptop alone. He then syncs only the other folder.

Right: the fleet goes on saying that he has unsaved work. CONTROL=1 syncs both.
"""

import time

import rig
from organisations import Organisation


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        org = Organisation(world, "dan")
        dan = org.device("dan", "laptop")
        org.space(dan, "news")
        dan.do("create", dan.folder / "book", "--store", world.store.parts(1)[0], "--staleness", "0s")
        dan.do("org", "attach", dan.folder / "book")
        dan.do("sync")
        answer = world.store.answer
        world.store.answer = lambda who, method, name, *rest: (
            (507, b"") if method == "PUT" and "/s0/" in name else answer(who, method, name, *rest)
        )
        dan.write("book/chapter.txt", b"only here")
        rows = []
        for only in ([], [] if rig.CONTROL else [dan.folder / "news"]):
            dan.attempt("sync", *only)
            time.sleep(2)
            rows.append({key: org.operator.do("fleet")[0][key] for key in ("unsaved_s", "failing", "last_contact")})
        rig.expect(rows[0]["unsaved_s"] or rows[0]["failing"], f"the fleet never tells: {rows}")
        rig.expect(rows[1]["unsaved_s"] or rows[1]["failing"], f"the fleet says that all is well: {rows}")
        return f"{rows}"
