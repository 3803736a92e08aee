"""An operator watches a server with `status --check` and `run --metrics`. It is stopped, paused with unsaved work, and locked.

Right: the check passes only while all is saved and `run` is going. The metrics follow, and name no file, folder, device or store.
"""

import http.client
import socket
import subprocess

from rig import Rig, bar, expect, wait_until


@bar
def check() -> str:
    with Rig() as rig, socket.socket() as reserved:
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        port, ana = reserved.getsockname()[1], rig.found("ana")

        def page() -> str:
            connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
            try:
                connection.request("GET", "/metrics")
                return connection.getresponse().read().decode()
            except OSError:
                return ""
            finally:
                connection.close()

        def shows(**wanted: int) -> bool:
            lines = [line.split() for line in page().splitlines() if not line.startswith("#")]
            values = {name.partition("{")[0]: float(value) for name, value in lines}
            return all(values.get(f"cranny_{name}") == value for name, value in wanted.items())

        def passes() -> bool:
            return ana.attempt("status", "--check")[0] == 0

        ana.write("whistleblower.txt", b"1")
        ana.do("sync")
        expect(ana.attempt("status", "--check")[0] == 1 and "not running" in ana.stderr, f"with no `run`: {ana.stderr!r}")

        ana.daemon = subprocess.Popen(ana.argv("run", "--metrics", str(port)), env=ana.env, stdout=subprocess.DEVNULL)
        wait_until(lambda: shows(ready=1, in_sync=1, files=1, unsaved_changes=0, stores=1), 120, "the metrics show a sound space")
        wait_until(passes, 120, "the check passes")
        text = page()
        named = [word for word in ("whistleblower", str(rig.root), "owner-of", "127.0.0.1") if word in text]
        expect(not named, f"the metrics name {named}")

        ana.do("pause")
        ana.write("second.txt", b"2")
        expect(not passes(), "the check passes on a paused space with unsaved work")
        wait_until(lambda: shows(ready=1, in_sync=0), 120, "the metrics show the pause")
        ana.do("resume")
        wait_until(lambda: shows(in_sync=1, files=2) and passes(), 120, "both show the save")

        rig.store.down = True
        ana.write("third.txt", b"3")
        expect(not passes(), "the check passes with the store down and work unsaved")
        wait_until(lambda: shows(ready=1, in_sync=0), 120, "the metrics show the outage")
        rig.store.down = False

        ana.do("lock")
        wait_until(lambda: shows(ready=0), 120, "the metrics show the lock")
        expect(not passes(), "the check passes on a locked device")

        words = ana.argv("service", "--system", "--metrics", str(port))
        unit = subprocess.run(words, env=ana.env, capture_output=True, text=True, check=True).stdout
        parts = ("\nUser=", "WantedBy=multi-user.target", f' run --metrics "127.0.0.1:{port}"\n')
        expect(all(part in unit for part in parts), f"the server's unit is {unit!r}")
        return "the check and the metrics follow the device"
