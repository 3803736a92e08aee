"""With one of two stores gone for good, `recover --check` said that the kit works, and `recover` could never finish.

The other store holds everything. A device could go on with `store destroyed`, but that needs a space, and `recover`
needed a put on both stores first. So when a fire took the computer and the store beside it, nothing was restored.

Right: `--check` does not say that the kit would restore the space. `recover` asks whether the store is gone, and no
option answers for its user. After a yes it restores the space, and a revocation gets done. CONTROL=1 has three stores.
"""

from copies import try_kit
from folders import found, put, tree
from rig import CONTROL, bar, converse, expect, program
from world import World


@bar
def check() -> str:
    with World(3 if CONTROL else 2) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "story.txt", b"the story")
        ana.do("sync")
        world.stores[0].fail("reset")
        new = world.device("new")
        kit = new.root / "kit"
        kit.write_text(world.kit)
        checked, _, advice = new.attempt("recover", "--check", "--kit-file", kit, timeout=10)
        if CONTROL:
            status, files, text = try_kit(world, "spare", 40)
            expect((checked, status) == (0, 0) and files, f"--check exits {checked}, recover {status}: {text[:100]!r}")
            return "restored with one store of three out"
        expect(checked == 75 and "gone for good" in advice, f"--check exits {checked}: {advice[-200:]!r}")
        status, _, text = new.finish(new.command("--yes", "recover", "--kit-file", kit, new.folder))
        expect(status == 75 and "gone for good" in text, f"--yes exits {status}: {text[-200:]!r}")
        status, _, said = converse([program("cranny"), "--home", new.home, "recover", "--kit-file", kit, new.folder], new.env, "y")
        expect(status == 0 and tree(new) == {"story.txt": b"the story"}, f"recover exits {status}: {said[-300:]!r}")
        stages = [line.get("state") for line in new.do("revoke", "ana")]
        expect(stages[-1] == "done", f"the revocation of the burnt computer says {stages}")
        return "restored from the one store that is left"
