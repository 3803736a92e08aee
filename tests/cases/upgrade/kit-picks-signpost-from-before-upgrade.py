"""After an upgrade from format 1, `recover` goes by an old signpost, although the latest stands last in the file.

The store's credential is replaced twice before the upgrade and once after it, and each signpost is added to the kit's
file. Of one admin's signposts `recover` takes the highest number, but numbers begin again at the upgrade. So it sends a
cancelled credential, and asks for "the latest signpost".

Right: the kit with its signposts restores the space (docs/reference/commands.md, recover). CONTROL=1 keeps only the last.
"""

from copies import keep_signposts, try_kit
from faults import check_tokens
from folders import put, use_program
from rig import CONTROL, bar, expect, program, release
from world import Device, World


@bar
def check() -> str:
    with World(1) as world:
        tokens, url, ana = check_tokens(world)["s0"], world.stores[0].url, Device(world, "ana")
        use_program(ana, release(1))
        ana.do("init", "ana")
        made = ana.do("create", ana.folder, "--store", url, "--staleness", "0s")
        world.kit = kit = next(line["recovery_kit"] for line in made if "recovery_kit" in line)
        put(ana, "story.txt", b"the only copy")
        for token, path in (("second-token", release(1)), ("third-token", release(1)), ("fourth-token", program("cranny"))):
            use_program(ana, path)
            ana.do("sync")
            tokens.add(token)
            ana.env["CRANNY_STORE_TOKEN"] = token
            ana.do("store", "credential", ana.folder, url)
            tokens.intersection_update({token})
            world.kit = kit if CONTROL else world.kit
            keep_signposts(world, ana.do("signpost", ana.folder))
        status, files, text = try_kit(world, "new", 30)
        figure = f"recover exits {status} with {sorted(files)}: {text[:110]!r}"
        expect(files == {"story.txt": b"the only copy"}, figure)
        return figure
