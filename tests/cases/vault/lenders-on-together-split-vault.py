"""`lender on` at two admins at once makes two vaults, so that each lender can serve only its own part.

Both commands exit 0, and `status` says that older files need one lender "or" the other. In truth each has
the key to a vault of its own. With either one down, the files in its vault cannot be fetched, though a
lender is running. If it is lost, only the kit gets them back.

Right: "older files arrive while one runs": with any one listed lender up, every file can be fetched.
CONTROL=1: the second command starts when the first has ended.
"""

import os

import rig
from folders import put
from rig import CONTROL
from vaults import has_vaulted, join
from world import World, thread


@rig.bar
def check() -> str:
    with World(3) as world:
        world.degrade(0.04, 0, False)
        ana = world.found("ana", 0)
        ben = join(world, ana, "ben", "--names-only", role=["--admin"])
        readers = [join(world, ana, name, "--names-only") for name in ("cy", "dee")]
        (world.root / "kit").write_text(world.kit)
        commands = []
        for device in (ana, ben):
            commands.append(
                thread(
                    lambda it=device: it.attempt("lender", "on", it.folder, "--kit-file", world.root / "kit", "--after", "1s", timeout=180)
                )
            )
            if CONTROL:
                commands[-1].join()
        for command in commands:
            command.join()
        files = {f"file-{number}": os.urandom(1_000_000) for number in range(4)}
        for name, data in files.items():
            put(ana, name, data)
        ana.do("sync")
        rig.wait_until(lambda: has_vaulted(world, ana, 4_000_000), 180, "the files are not vaulted")
        for down, reader in zip((ana, ben), readers):
            reader.do("sync")
            listed = reader.do("status")[0]["lenders"]
            if len(listed) < 2:
                return "only one device became a lender"
            down.kill()
            reader.attempt("get", reader.folder / "file-0", timeout=60)
            got = (reader.folder / "file-0").exists() and (reader.folder / "file-0").read_bytes() == files["file-0"]
            rig.expect(got, f"status lists the lenders {listed}; with only {down.name} down, an older file does not arrive in 60 s")
            down.start()
            down.do("sync")
    return "either lender serves the older files"
