"""An earlier release synced a subfolder's `.crannyignore` like any file. After the upgrade, Ben's must not keep Ana's work from being saved.

Right: it counts for Ben, who wrote it, and for Ana only once she saves it herself. A rename of its folder changes nothing.
"""

import rig


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        new, world.cranny = world.cranny, rig.release(2)
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ben.write("story/.crannyignore", b"*.txt\n")
        world.settle(ben, ana)
        rig.expect("story/.crannyignore" in ana.tree(), "setting up: the rules did not arrive")

        world.cranny = new
        ana.write("story/ana.txt", b"for all")
        ben.write("story/ben.txt", b"private")
        world.settle(ben, ana)
        rig.expect("story/ben.txt" not in ana.tree(), "Ben's own rules do not count")
        rig.expect(ana.attempt("history", ana.folder / "story/ana.txt")[1], "Ben's rules keep Ana's file back")
        status = ana.do("sync")[0]
        listed = [it["path"] for it in status["skipped"]]
        rig.expect((status["state"], listed) == ("in-sync", ["story/.crannyignore"]), f"Ana is {status['state']}, and lists {listed}")

        (ana.folder / "story").rename(ana.folder / "moved")
        world.settle(ana, ben)
        rig.expect("moved/ana.txt" in ben.tree(), "Ben's rules count for Ana once their folder is renamed")

        ana.write("moved/.crannyignore", b"*.txt\n")
        ana.write("moved/later.txt", b"private")
        world.settle(ana, ben)
        rig.expect(set(ben.tree()) == {"story/.crannyignore", "story/ben.txt", "moved/ana.txt"}, f"Ben has {list(ben.tree())}")
        cleo = world.join(ana, "cleo")
        cleo.do("sync")
        rig.expect(set(cleo.tree()) == {"moved/ana.txt"}, f"a new device has {list(cleo.tree())}")
        return "only a user's own rules count"
