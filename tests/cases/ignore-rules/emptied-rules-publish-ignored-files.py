"""A `.crannyignore` that a power cut has emptied, or that is half written, lets the ignored files go to everyone.

The power cut is an empty file with a time from before this boot.

Right: neither sends an ignored path, and rules that their user empties are dropped.
"""

import os

import rig


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        rules = ana.folder / ".crannyignore"
        rules.write_bytes(b"build/\nsources/\n")
        ana.write("sources/names.txt", b"a source's name\n")
        world.settle(ana, ben)

        def expect_kept(what: str) -> None:
            status = ana.attempt("sync", "--timeout", "20s")[0]
            ben.do("sync")
            rig.expect(status != 0 and not ben.tree(), f"{what}: `sync` exits {status}, and ben has {sorted(ben.tree())}")

        rules.write_bytes(b"")
        os.utime(rules, (1_000_000_000, 1_000_000_000))
        expect_kept("after a power cut")
        with rules.open("wb", buffering=0) as file:
            file.write(b"build/\n")
            expect_kept("half written")
        rules.write_bytes(b"")
        world.settle(ana, ben)
        rig.expect("sources/names.txt" in ben.tree(), "the rules cannot be dropped")
        return "the sources stayed until their user dropped the rules"
