"""A film is vaulted on a consumer drive. Ana removes that drive from the space, while the lender's remote is signed in to another account.

A drive that shows a device nothing is to count as out there, so that the move waits. But that ends with the common move, and the vault's comes after.
The lender finds nothing, and says that it has moved all. Ana is told that the drive is emptied and that no store has the film, while it has the only copy.

Right: `store remove` waits with exit 75, or the film has left the drive. With CONTROL=1 both are signed in to one account.
"""

import os
import time

import rig
from folders import found, join, put, stop
from rig import CONTROL, NOT_FINISHED, after, bar, expect, wait_until
from vaults import lend
from world import Device, World

DRIVE = "rclone:drive:cranny"


def sign_in(device: Device, account: str) -> None:
    """Two aliases of local folders stand for the accounts."""
    root = device.world.root
    (root / account).mkdir(exist_ok=True)
    device.env |= {"HOME": str(root), "RCLONE_CONFIG": os.devnull, "RCLONE_CONFIG_DRIVE_TYPE": "alias"}
    device.env["RCLONE_CONFIG_DRIVE_REMOTE"] = str(root / account)
    device.env.pop("http_proxy", None)


@bar
def check() -> str:
    rig.need("rclone")
    with World(1) as world:

        def on_drive() -> int:
            return sum(file.stat().st_size for file in (world.root / "newsroom").rglob("*") if file.is_file())

        ana = found(world, "ana", world.stores)
        lender = join(world, ana, "lender", ["--admin"], ["--names-only"])
        for device in (ana, lender):
            sign_in(device, "newsroom")
        ana.do("store", "add", ana.folder, DRIVE, "--content-only", "--staleness", "1s")
        put(ana, "film.mov", film := os.urandom(17 << 20))
        ana.do("sync")
        ana.do("evict", ana.folder)
        lender.start()
        lend(world, lender)
        wait_until(
            lambda: after(1) and lender.do("status")[0]["vaulted_bytes"] >= len(film) and on_drive() < 1.5 * len(film),
            120,
            "setting up: the film is not vaulted",
        )
        time.sleep(8)  # until the keys are at rest
        stop(lender)
        sign_in(lender, "newsroom" if CONTROL else "private")
        lender.start()

        status, _, text = ana.attempt("store", "remove", ana.folder, DRIVE)
        figure = f"`store remove` exits {status} with {on_drive()} bytes on the drive: {text[-280:]!r}"
        expect(on_drive() < len(film) or (status == NOT_FINISHED and not CONTROL), figure)
        return figure
