"""A journey from a space whose store keeps what is deleted."""

import shutil

from hosted import crack, pair
from rig import Rig, expect
from servers import ENV


def travel(restores: bool) -> tuple[int, int]:
    """The status of `travel`, and how many documents an earlier backup of the home then reads."""
    with Rig() as rig:
        store = rig.root / "directory"
        store.mkdir()
        desk, laptop = pair(rig, [f"file://{store}?undelete=yes"], ENV)
        desk.write("sources.txt", b"the sources")
        rig.settle(desk, laptop)
        backup = shutil.copytree(laptop.home, rig.root / "backup", ignore=shutil.ignore_patterns("socket"))
        trash = shutil.copytree(store, rig.root / "trash")
        status, _ = laptop.attempt("travel")
        expect(not laptop.folder.exists(), f"`travel` leaves the folder: {laptop.stderr}")
        for kept in trash.rglob("*"):
            place = store / kept.relative_to(trash)
            if restores and kept.is_file() and not place.exists():
                place.parent.mkdir(parents=True, exist_ok=True)
                shutil.copy(kept, place)
        return status, len(crack(backup)["documents"])
