"""`revoke` says `done` while one `cranny serve` has lost its drive, and the thief then reads documents.

Four stores are hosted by `cranny serve --dir DRIVE/cranny`. The drive of the one that is no home goes
away under its running server, as when it is unplugged or unmounted. The server fails each put, but
answers 204 to each delete and 404 to each get. So the revocation's deletions and its read-back all
pass. The drive returns, untouched, and the stolen keys open the documents on it.

`serve` acknowledges only what is on its disk, and `done` waits for every store. Exits 0 if the thief
gains nothing after `done`. With CONTROL=1 the drive stays.
"""

import os

import rig
from disks import machine
from rig import CONTROL, present
from world import World


def check() -> str:
    with World(0) as world:
        host, ana, ben, thief = (machine(world, name) for name in ("host", "ana", "ben", "thief"))
        drives = {}
        for number in range(4):
            drive = world.root / f"drive{number}"
            server = host.spawn([rig.program("cranny"), "serve", "--listen", "127.0.0.1:0", "--dir", drive / "cranny"])
            drives[next(word for word in present(server.stdout).readline().decode().split() if word.startswith("http")) + "/space"] = drive
        ana.do("init", "ana")
        ben.do("init", "ben")
        ana.do("create", ana.folder, *(word for url in drives for word in ("--store", url)), "--staleness", "0s")
        ana.start()
        ben.do("join", ana.do("invite", ana.folder)[0]["invite"], ben.folder, "--names-only")
        for number in range(12):
            (ana.folder / f"source-{number}.bin").write_bytes(os.urandom(50_000))
            ana.do("sync")
        ana.kill()
        ben.do("sync")
        keys = thief.root / "keys"
        thief.crack(ben.home, "--keys-only", "--save-keys", keys)  # takes names and keys, and no content

        drive = next(drives[line["url"]] for line in ana.do("store", "list") if line["role"] != "home")
        if not CONTROL:
            os.rename(drive, world.root / "unplugged")
        status, _, _ = ana.attempt("revoke", "ben", "--since", "now", timeout=30)
        if not CONTROL:
            os.rename(world.root / "unplugged", drive)
        if status != 0:
            ana.do("revoke", "ben", "--since", "now", timeout=90)
        report = thief.crack(ben.home, "--keys", keys)
        figure = f"the first `revoke` exits {status}; after `done` the thief gains {report['gains']} objects and {report['documents']} of 12 documents"
        rig.expect(not report["gains"], figure)
        return figure


rig.bar(check)
