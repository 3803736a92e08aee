"""One bit of one photograph rots on the disk of the newsroom's MinIO. From then on Ben can save nothing in time, and hears nothing.

MinIO answers the get of that object, and no other request, with 503 `SlowDownRead` and `Retry-After`. Cranny takes that for throttling,
and pauses every request to the store for ten seconds. Its next try of the photograph starts the next pause. Leases run out in between.

Right: one unreadable file holds up no other, so each note is across within 30 s. With CONTROL=1 the object is deleted instead.
"""

import os
import time

from hosted import pair
from rig import CONTROL, Rig, Short, bar, wait_until
from servers import ENV, minio, s3, s3_url


@bar
def check() -> str:
    with Rig() as rig, minio(rig.root) as (server, _):
        ana, ben = pair(rig, [s3_url(server)], ENV)
        ana.write("harbour.jpg", os.urandom(900_000))
        ana.do("sync")
        [part] = (file for file in (rig.root / "minio" / "bar").rglob("part.1") if file.stat().st_size > 900_000)
        if CONTROL:
            assert s3(server, "DELETE", f"/bar/space/{part.parent.parent.name}") == 204
        else:
            rotten = bytearray(part.read_bytes())
            rotten[450_000] ^= 1
            part.write_bytes(rotten)
        ben.start()
        time.sleep(5)
        ana.start()
        times = []
        for name in "first.txt", "second.txt", "third.txt":
            ben.write(name, b"The ferry left at six.\n")
            try:
                times.append(round(wait_until(lambda: name in ana.tree(), 40, name)))  # noqa: B023
            except Short:
                status = ben.attempt("status")[1][0]
                raise Short(
                    f"notes took {times} s, and the next is not across after 40 s. Ben is {status['state']}: {status['warnings'][-1:]}"
                ) from None
        return f"notes took {times} s"
