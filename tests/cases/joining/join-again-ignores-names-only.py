"""`join --names-only` exits 0 and fetches every file, if an earlier `join` had timed out.

Ben's first `join` gives up, since Ana is away. He runs it again, now with `--names-only`. The second
command finds the request, and drops its own options without a word.

Right: `--names-only` holds, and nothing is fetched.
CONTROL=1: the first `join` has the option too.
"""

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ana.write("sources.txt", b"not for a laptop that travels\n")
        ana.do("sync")
        ben, invite = world.device("ben"), ana.field("invite", "invite", ana.folder)
        first, _ = ben.attempt("join", invite, ben.folder, "--timeout", "5s", *(["--names-only"] if CONTROL else []))
        rig.expect(first == rig.NOT_FINISHED, f"setting up: the first `join` exits {first}")
        ana.start()
        status, _ = ben.attempt("join", invite, ben.folder, "--names-only")
        ben.attempt("sync")
        figure = f"`join --names-only` exits {status}; ben has {sorted(ben.tree())}"
        rig.expect(status == 0 and not ben.tree(), figure)
        return figure
