"""A space has a bucket and a consumer drive, set up as docs/reference/providers.md says: each device makes a remote of one name, and signs in by itself.

The laptop that saved a film is lost. Its owner runs `recover --names-only` on another computer, where rclone's remote of that name
is signed in to another account. She revokes the laptop, and later mends the sign-in.
Right: the drive counts as out until that login has shown the space, so `done` waits. The film can be fetched afterwards,
and after `done` none of the laptop's blobs is on the drive. Two aliases of local folders stand for the accounts.
With CONTROL=1 the sign-in is right from the start.
"""

import os

import rig
from rig import CONTROL, Device, Rig, bar, expect

DRIVE = "rclone:drive:cranny"


@bar
def check() -> str:
    rig.need("rclone")
    with Rig() as site:

        def sign_in(device: Device, account: str) -> None:
            (site.root / account).mkdir(exist_ok=True)
            device.env |= {"HOME": str(site.root), "RCLONE_CONFIG": os.devnull, "RCLONE_CONFIG_DRIVE_TYPE": "alias"}
            device.env["RCLONE_CONFIG_DRIVE_REMOTE"] = str(site.root / account)
            device.env.pop("http_proxy", None)

        def blobs() -> set[str]:
            return {file.name for file in (site.root / "newsroom").rglob("*") if file.stat().st_size > 1 << 20}

        laptop, new = site.found("laptop"), site.device("new")
        sign_in(laptop, "newsroom")
        laptop.do("store", "add", laptop.folder, DRIVE, "--content-only", "--staleness", "1s")
        film = os.urandom(17 << 20)
        laptop.write("film.mov", film)
        laptop.do("sync")
        known = blobs()

        sign_in(new, "newsroom" if CONTROL else "another")
        (site.root / "kit").write_text(laptop.kit)
        new.do("store", "check", DRIVE, "--staleness", "1s")
        new.do("recover", new.folder, "--kit-file", site.root / "kit", "--names-only")
        new.attempt("revoke", "laptop", "--since", "now", "--until", "cut-off", "--timeout", "30s")
        new.attempt("store", "cancelled", new.folder, DRIVE, "laptop", "--timeout", "30s")
        is_done = new.attempt("revoke", "laptop", "--since", "now", "--timeout", "30s")[0] == 0
        left = len(known & blobs())

        sign_in(new, "newsroom")
        new.attempt("sync", "--timeout", "40s")
        got = new.attempt("get", new.folder / "film.mov", "--timeout", "30s")[0]
        story = (
            f"`done` is {'' if is_done else 'not '}said with {left} of the laptop's {len(known)} blobs on the drive, and `get` exits {got}"
        )
        expect(not (is_done and left) and new.tree() == {"film.mov": film}, f"{story}: {new.stderr[-200:]}")
        return story
