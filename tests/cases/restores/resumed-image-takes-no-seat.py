"""Ana's clock jumps between two commands, as that of a resumed image does. Her twin may just have saved.

Right: her next save first takes the seat, which takes 2S + 3 s. The saves before and after it do not wait.
"""

import subprocess
import time

import rig

SEAT_WAIT = 3


@rig.bar
def check() -> str:
    rig.need("faketime")
    with rig.Rig() as world:
        ana = world.found("ana")

        def save(name: str, clock: str) -> set[str]:
            """Gives the names that were put, and read back a whole wait later, before the last put."""
            ana.write(name, name.encode())
            start = time.monotonic()
            argv = ["faketime", "-m", "--exclude-monotonic", "-f", clock, *ana.argv("sync")]
            subprocess.run(argv, env=ana.env | {"NO_FAKE_STAT": "1"}, capture_output=True, timeout=120, check=True)
            log = [(at, method, name) for at, _, method, name, *_ in world.store.log if at >= start]
            puts = [(at, name) for at, method, name in log if method == "PUT"]
            gets = [(at, name) for at, method, name in log if method == "GET"]
            return {name for put, name in puts if any(read == name and put + SEAT_WAIT <= at < puts[-1][0] for at, read in gets)}

        before, marks, after = save("one", "+0"), save("two", "+60"), save("three", "+60")
        again = save("four", "+120")
        rig.expect(marks & again, "no mark is put after a jump of the clock")
        rig.expect(not marks & again & (before | after), "an ordinary save takes the seat")
        return "each jump takes the seat, and nothing else does"
