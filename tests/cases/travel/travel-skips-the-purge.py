"""`travel` exits 0 with its keys only deleted, on a bucket that has begun to keep versions since the space tried it.

Either the bucket's answers to the trial for that are lost, or `travel` is killed as it deletes the keys and is run again.
The key in a backup of the home then removes every delete marker.

Right: the backup opens nothing. CONTROL=1 has no fault.
"""

import shutil
import subprocess
from urllib.parse import urlsplit

from hosted import crack, pair
from rig import CONTROL, Rig, bar, expect
from servers import ENV, minio, s3, s3_url
from versions import VERSIONING, Relay, undelete


def play(is_killed: bool) -> None:
    with Rig() as rig, minio(rig.root) as (endpoint, _), Relay(urlsplit(endpoint).netloc) as relay:
        desk, laptop = pair(rig, [s3_url(relay.url)], ENV)
        expect(s3(endpoint, "PUT", "/bar?versioning=", VERSIONING) == 200, "set-up: no versioning")
        desk.write("sources.txt", b"the sources")
        rig.settle(desk, laptop)
        backup = shutil.copytree(laptop.home, rig.root / "backup", ignore=shutil.ignore_patterns("socket"))
        if not CONTROL and is_killed:
            first = subprocess.Popen(laptop.argv("travel"), env=laptop.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

            def kill_at_purge(method: str, target: str) -> bool:
                if "versions" in target:
                    first.kill()
                return "versions" in target

            relay.refuses = kill_at_purge
            assert first.wait(100) == -9, "set-up: it never came to the purge"
            relay.refuses = lambda method, target: False
        elif not CONTROL:
            relay.refuses = lambda method, target: method == "GET" and "versionId" in target
        status, _ = laptop.attempt("travel")
        relay.refuses = lambda method, target: False
        undelete(endpoint)
        fault = "a kill" if is_killed else "a failed trial"
        expect(not crack(backup)["documents"], f"after {fault}, `travel` exits {status} and an earlier backup reads the documents")


@bar
def check() -> str:
    play(is_killed=False)
    play(is_killed=True)
    return "no backup opens anything"
