"""Links in a space of format 2, whose admin Ben still runs release 0.2.0, and through the upgrade.

Right: no link shows what the new program saves, nor does a new link show what the old one saves. The upgrade pins each link to
what it last showed, a second `share` updates it, and `unshare` ends one in either format.
"""

import rig
from folders import opened, put, settle, stop, use_program
from world import Device, World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana, ben = Device(world, "ana"), Device(world, "ben")
        for device in ana, ben:
            use_program(device, rig.need("cranny-0.2.0"))
            device.do("init", device.name, "--member", device.name)
        ben.do("create", ben.folder, *(f"--store={store.url}" for store in world.stores), "--staleness", "0s", "--history", "0s")
        invite = ben.do("invite", ben.folder)[0]["invite"]
        ben.start()
        ana.do("join", invite, ana.folder)
        stop(ben)

        def share(name: str, text: bytes) -> str:
            put(ana, name, text)
            return str(ana.do("share", ana.folder / name)[0]["link"])

        def expect_shown(when: str, *texts: bytes | None) -> None:
            got = (opened(world, old), opened(world, new))
            rig.expect(got == texts, f"{when} the links give {got}")

        old = share("old", b"first")
        settle(ben)
        put(ben, "old", b"followed")
        settle(ben)
        use_program(ana, rig.program("cranny"))
        settle(ana)
        new, ended = share("new", b"shared"), share("ended", b"ended")
        status, _, text = ana.attempt("share", "--follow", ana.folder / "new")
        rig.expect(status == 1 and "cranny upgrade" in text, f"`share --follow` exits {status}: {text}")
        ana.do("unshare", ana.folder / "ended")
        rig.expect(opened(world, ended) is None, "`unshare` does not end a link")
        put(ana, "old", b"the sources")
        settle(ana, ben)
        put(ben, "new", b"more sources")
        settle(ben, ana)
        ana.do("compact", ana.folder)
        expect_shown("before the upgrade", b"followed", b"shared")

        use_program(ben, rig.program("cranny"))
        settle(ben, ana)
        settle(ana, ben)
        ben.do("compact", ben.folder)
        expect_shown("after the upgrade", b"followed", b"shared")
        (ana.folder / "old").unlink()
        settle(ana, ben)
        expect_shown("after a deletion", None, b"shared")
        ana.do("restore", ana.folder / "old")
        settle(ana, ben)
        expect_shown("after a restore", b"followed", b"shared")
        rig.expect([link["changed"] for link in ben.do("status")[0]["links"]] == [True, True], "`status` misses a change")
        rig.expect(share("old", b"final") == old, "`share` gives another link")
        settle(ben, ana)
        expect_shown("after a second `share`", b"final", b"shared")
        return "each link keeps what it last showed"
