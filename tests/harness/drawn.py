"""One drawn run of the simulator as a case, for a failure that has no script yet.

Any change to the engine can redraw a seed. So a run that passes shows no fix, and the story should become a script first.
"""

import subprocess

import rig


def holds(threat: str, seed: int, *options: str, breach: str) -> str:
    """Falls short if the run ends in this breach, and is broken if it fails in another way."""
    argv = [rig.program("cranny-lab"), "sim", "--against", threat, "--seeds", str(seed), *options]
    run = subprocess.run(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    rig.expect(breach not in run.stdout, breach)
    run.check_returncode()
    return "every promise holds"
