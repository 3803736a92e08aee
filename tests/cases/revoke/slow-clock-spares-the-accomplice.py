"""If the admin's own clock was slow for one sync, `revoke --since` leaves the thief's second device in.

A thief with ben's laptop lets another device in, and plants a file. The thief's clocks are right. The
admin's is five hours slow during the syncs that take this in, as after booting another system, and is
right again afterwards. `revoke ben --since 1h` says `done`. The other device is not revoked, and goes on
fetching new work; `undo --since 1h` finds nothing. Both records carry their true, recent dates, and the
admin's device has noted that its clock jumped, but only its own date of first sight is compared.

`--since` also revokes the devices that the lost one let in after then. Exits 0 if the second device
does not get a file that is saved after `done`. With CONTROL=1 the clock is right. It needs faketime.
"""

import time

import rig
from rig import CONTROL
from world import World

SLOW = [] if CONTROL else ["env", "DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1", "faketime", "-f", "-5h"]


def check() -> str:
    rig.need("faketime")
    with World(3) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        ana.kill()

        def sync_with_slow_clock() -> bool:
            ana.finish(ana.spawn([*SLOW, rig.program("cranny"), "--home", ana.home, "--timeout", "30s", "sync"]))
            time.sleep(0.5)
            return joining.poll() is not None

        second = world.device("second", "owner-of-ben")
        ben.write("planted.bin")
        joining = second.command("join", ben.do("invite", ben.folder, "--mine")[0]["invite"], second.folder)
        rig.wait_until(sync_with_slow_clock, 90, "the second device's entry")
        sync_with_slow_clock()
        rig.expect(joining.returncode == 0 and "planted.bin" in ana.names(), "the thief's work did not arrive")
        ben.kill()

        ana.do("revoke", "ben", "--since", "1h")
        ana.do("undo", "ben", "--since", "1h")
        ana.write("after-done.bin")
        ana.do("sync")
        status, _, _ = second.attempt("sync")
        figure = (
            f"after `done` the second device's `sync` exits {status}, and it holds {second.names()}; "
            f"after `undo` the planted file is there: {'planted.bin' in ana.names()}"
        )
        rig.expect("after-done.bin" not in second.names(), figure)
        return figure


rig.bar(check)
