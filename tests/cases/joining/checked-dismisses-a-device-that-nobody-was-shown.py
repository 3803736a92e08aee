"""Ana, an admin with `run` going, looks at `devices`. It points out Ben's new phone, which she knows. Before she types
`devices --checked`, Ben's laptop lets another device in. Her word silences that one too, though no command has pointed it out.

Right: `devices --checked`, or the next `status`, points out the device that she was not shown.
With CONTROL=1 it comes in just after `--checked`.
"""

import subprocess

from rig import CONTROL, Rig, after, bar, expect, prepare


@bar
def check() -> str:
    with Rig() as world:
        ana = world.found("ana")
        ana.start()
        ben = world.join(ana, "ben")
        ben.start()

        def let_in(name: str) -> None:
            device = world.device(name)
            device.do("join", ben.field("invite", "invite", ben.folder, "--mine"), device.folder)

        def says(*args: str) -> str:
            done = subprocess.run([word for word in ana.argv(*args) if word != "--json"], env=ana.env, capture_output=True, text=True)
            return done.stdout + done.stderr

        let_in("phone")
        prepare(lambda: after(0.2) and "New device" in says("devices"), "the phone is pointed out")
        if not CONTROL:
            let_in("stranger")
        said = says("devices", "--checked")
        if CONTROL:
            let_in("stranger")
        lines = (said + says("sync") + says("status") + says("devices")).splitlines()
        told = [line for line in lines if "stranger" in line and " active " not in line and " not in " not in line]
        expect(told, "the stranger's device is in, and no command has pointed it out")
        return told[0].strip()
