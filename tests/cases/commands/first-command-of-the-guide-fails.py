"""docs/guide/getting-started.md runs `cranny store check URL` before `cranny init`, and there it exits 1.

"Error: This device has no name yet." Right: the probe needs no device, or the page names the device first.
CONTROL=1 runs `init` first.
"""

from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        new = rig.device("desktop", init=CONTROL)
        status, _ = new.attempt("store", "check", rig.store.url)
        expect(status == 0, f"`store check` exits {status}: {new.stderr.strip()}")
        return "the store was tried"
