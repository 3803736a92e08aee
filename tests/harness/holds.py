"""The changes that a device in a `Rig` holds, and its user's answer."""

from rig import NOT_FINISHED, Device, expect


def expect_held(device: Device, *paths: str) -> None:
    """Checks that just these paths wait for an answer, and that `sync` and `status` say so."""
    status, _ = device.attempt("sync", "--timeout", "40s")
    held = sorted(hold["path"] for hold in device.field("holds", "deletions", device.folder))
    expect(held == sorted(paths), f"{device.name} holds {held}, and not {sorted(paths)}")
    expect(status == (NOT_FINISHED if paths else 0), f"with {held} held, `sync` exits {status}")
    line = device.attempt("status")[1][0]
    expect(sorted(one["path"] for one in line["waiting"]) == held, f"`status` lists {line['waiting']}")
    expect(not paths or line["state"] in ("queued", "needs-attention"), f"with {held} held, the state is {line['state']}")


def answer(device: Device, option: str, *paths: str) -> None:
    """Gives `--confirm` or `--undo` for just these paths, after which nothing is held."""
    expect_held(device, *paths)
    device.do("deletions", device.folder, option)
    expect_held(device)
