"""A space has a bucket and a consumer drive, set up as docs/reference/providers.md says: each device makes a remote of one name, and signs in by itself.

Ben's browser signs him in to his own account, not the newsroom's. He saves a film, and `cranny evict` then makes room on his laptop.
Right: his device treats the drive as out until his login has shown the space there, so the film waits in his folder.
If it is called saved, Ana can fetch it. Two aliases of local folders stand for the accounts.
With CONTROL=1 both sign in to one account.
"""

import os

import rig
from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    rig.need("rclone")
    with Rig() as site:
        ana = site.found("ana")
        ben = site.join(ana, "ben")
        for device, account in ((ana, "newsroom"), (ben, "newsroom" if CONTROL else "bens-own")):
            (site.root / account).mkdir(exist_ok=True)
            device.env |= {"HOME": str(site.root), "RCLONE_CONFIG": os.devnull, "RCLONE_CONFIG_DRIVE_TYPE": "alias"}
            device.env["RCLONE_CONFIG_DRIVE_REMOTE"] = str(site.root / account)
            del device.env["http_proxy"]
        ana.do("store", "add", ana.folder, "rclone:drive:cranny", "--content-only", "--staleness", "1s")

        film = os.urandom(17 << 20)
        ben.do("sync")
        ben.write("film.mov", film)
        status, lines = ben.attempt("sync", "--timeout", "40s")
        if status != 0 and ben.attempt("status")[1][0]["queued"]:
            expect(not CONTROL, f"setting up: `sync` exits {status}: {ben.stderr}")
            return "the film waits"
        evicted = ben.attempt("evict", ben.folder / "film.mov")[0]
        fetched = ana.attempt("sync", "--timeout", "40s")[0]
        expect(
            ana.tree() == {"film.mov": film},
            f"Ben's `sync` exits {status} and says {lines[-1]['state']} with warnings {lines[-1]['warnings']}, and `evict` exits {evicted} "
            f"and leaves {list(ben.tree())}. Ana's `sync` exits {fetched}: {ana.stderr[-200:]}",
        )
        return "Ana has the film"
