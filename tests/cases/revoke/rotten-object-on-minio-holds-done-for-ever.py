"""One bit of one photograph rots on the disk of the newsroom's MinIO. Only the lost laptop has the file, and its revocation is never `done`.

MinIO answers the get of that object, and no other request, with 503 `SlowDownRead`. The move takes that for throttling, pauses the
whole store, and tries again for ever. `revoke` says only that the store asked for a pause. It names no file, so nobody can step in.

Right: `revoke` names the file that holds it up, and deletes nothing. Once the user has deleted the object that it names, `done` comes.
With CONTROL=1 the object is deleted instead.
"""

import os
import re

from hosted import pair
from rig import CONTROL, Rig, bar, expect
from servers import minio, s3, s3_url
from session_keys import narrow, variables


@bar
def check() -> str:
    with Rig() as rig, minio(rig.root) as (server, _):
        desk, laptop = pair(rig, [s3_url(server)], variables(narrow(server, "bar")))
        desk.do("evict", desk.folder)
        laptop.write("harbour.jpg", os.urandom(900_000))
        laptop.do("sync")
        desk.do("sync")
        [part] = (file for file in (rig.root / "minio" / "bar").rglob("part.1") if file.stat().st_size > 900_000)
        if CONTROL:
            assert s3(server, "DELETE", f"/bar/space/{part.parent.parent.name}") == 204
        else:
            rotten = bytearray(part.read_bytes())
            rotten[450_000] ^= 1
            part.write_bytes(rotten)
        status, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "100s")
        states, said = [line.get("state") for line in lines], desk.stderr.strip().replace(str(rig.root), "")
        expect("done" in states or "harbour.jpg" in said, f"after 100 s `revoke` exits {status} with {states}: {said[-400:]}")
        if not CONTROL:
            expect(part.exists(), "the move has deleted the only copy")
            [name] = set(re.findall(r"delete the object (\w+)", said))
            assert s3(server, "DELETE", f"/bar/space/{name}") == 204
            states = [line.get("state") for line in desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "100s")[1]]
        expect("done" in states, f"without that object, `revoke` says {states}: {desk.stderr.strip()[-400:]}")
        return "it names the file, and ends without it"
