"""A killed mover's disk has the only copy of a photo. `forget` and `travel --offline` offer `--force`, and delete it without a word.

Right: they refuse and say what is at stake, and go ahead after a `sync`.
"""

from copies import try_kit
from killed_mover import kill_at_deletion, set_up
from rig import bar, expect
from world import World


@bar
def check() -> str:
    with World(1) as world:
        (ana, dee, old), store = set_up(world), world.stores[0]
        backup = store.disk()
        kill_at_deletion(ana, dee, store, old, lambda: store.fail("frozen"))
        store.heal(backup)
        for command in ["forget"], ["travel", "--offline"]:
            status, _, text = ana.attempt(*command, ana.folder)
            expect(status == 75 and "ONLY COPY" in text, f"`{command[0]}` exits {status}: {text}")
        ana.do("sync")
        status, _, text = ana.attempt("forget", ana.folder, "--force")
        expect(status == 0 and "ONLY COPY" not in text, f"after a sync, `forget` exits {status}: {text}")
        expect(len(try_kit(world, "spare", 60)[1]) == 1, "the photo is lost")
        return "neither drops the photo"
