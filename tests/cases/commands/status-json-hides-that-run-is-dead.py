"""An operator's script reads `status --json` on a desktop. Its `run` is killed, and a colleague saves a file.
Then its owner revokes her laptop while the admin is off, which pauses saving.

Right: `running` says whether `run` is going, nothing says that the file is on its way, and each warning is listed once.
"""

import signal

import rig
from rig import expect


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ana.start()
        desk, laptop = world.join(ana, "desk"), world.device("laptop")
        desk.start()
        laptop.do("join", desk.field("invite", "invite", desk.folder, "--mine"), laptop.folder)
        faults = []

        def note(holds: bool, what: str) -> None:
            faults.extend([] if holds else [what])

        note(desk.do("status")[0].get("running") is True, "`running` is not true beside `run`")
        desk.stop(signal.SIGKILL)
        ana.write("lead.txt", b"Call on Mondays.\n")
        ana.do("sync")
        line = desk.do("status")[0]
        note(line.get("running") is False, "`running` is not false once `run` is killed")
        note(line["state"] == "fetching", f"with a file to fetch, the state is {line['state']}")
        note("on its way" not in desk.in_terminal("status", answer="")[2], "a file is said to be on its way")

        ana.stop()
        desk.start()
        desk.do("revoke", "laptop", "--since", "now", "--until", "cut-off")
        desk.write("draft.txt", b"Not yet.\n")
        rig.after(35)  # until the save has given up once
        warnings = desk.do("status")[0]["warnings"]
        note(sum("admin's device" in it for it in warnings) == 1, f"the warnings are {warnings}")
        expect(not faults, "; ".join(faults))
        return "`status` says whether `run` is going, and each warning once"
