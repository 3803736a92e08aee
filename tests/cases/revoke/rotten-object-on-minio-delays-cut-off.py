"""One bit of one photograph rots on the disk of the newsroom's MinIO. The admin's `run` wants that file, and she revokes a laptop.

MinIO asks for a pause at each get of that object. Those pauses hold up the cut-off too.

Right: `cut off` comes within a minute. With CONTROL=1 the object is deleted instead.
"""

import os
import time

from hosted import pair
from rig import CONTROL, Rig, bar, expect
from servers import minio, s3, s3_url
from session_keys import narrow, variables


@bar
def check() -> str:
    with Rig() as rig, minio(rig.root) as (server, _):
        desk, laptop = pair(rig, [s3_url(server)], variables(narrow(server, "bar")))
        laptop.write("harbour.jpg", os.urandom(900_000))
        laptop.do("sync")
        [part] = (file for file in (rig.root / "minio" / "bar").rglob("part.1") if file.stat().st_size > 900_000)
        if CONTROL:
            assert s3(server, "DELETE", f"/bar/space/{part.parent.parent.name}") == 204
        else:
            rotten = bytearray(part.read_bytes())
            rotten[450_000] ^= 1
            part.write_bytes(rotten)
        desk.start()
        time.sleep(5)  # It has tried the photograph by then.
        status, lines = desk.attempt("revoke", "laptop", "--since", "now", "--until", "cut-off", "--timeout", "60s")
        expect(status == 0, f"after a minute `revoke` exits {status} with {[line.get('state') for line in lines]}: {desk.stderr.strip()}")
        return "the laptop is cut off"
