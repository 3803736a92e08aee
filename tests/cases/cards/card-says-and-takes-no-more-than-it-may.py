"""Three cards are used on real programs: one whose log has lost its end, a founder's with `--since 1970-01-01`, and a stolen admin's.

Right: the first says `pending`. The second takes nobody else along. The third has another admin reach `done`, though the thief has
cancelled it and erased all of it that he can name. One who also locks that admin out is beyond any card.
"""

import shutil
import subprocess

from rig import NOT_FINISHED, Device, Rig, after, bar, expect, program, wait_until


def states(device: Device) -> dict[str, str]:
    return {line["device"]: line["state"] for line in device.do("devices")}


def let_in(rig: Rig, sponsor: Device, name: str, *options: str) -> Device:
    device, invite = rig.device(name), sponsor.field("invite", "invite", sponsor.folder, *options)
    sponsor.start()
    device.do("join", invite, device.folder)
    sponsor.stop()
    return device


def lose_the_end(rig: Rig, hotel: Device, cards: str) -> None:
    laptop = rig.found("laptop")
    card, before = laptop.field("card", "card", "new", "--store", cards), len(rig.store.log)
    laptop.do("create", rig.root / "later", "--store", rig.store.url, "--staleness", "0s")
    expect(len(hotel.do("card", "check", card)) == 2, "setting up: the card does not cover the later space")
    # Each record is followed by its receipt.
    puts = [it.name for it in rig.store.log[before:] if it.method == "PUT" and it.name.startswith("/s0/")]
    for name in puts[::2]:
        del rig.store.states[name]
    status, lines = hotel.attempt("card", "use", card)
    expect(status == NOT_FINISHED and [it["state"] for it in lines] == ["pending"], f"without its end, the card exits {status}: {lines}")


def reach_back(rig: Rig, hotel: Device, cards: str) -> None:
    founder = rig.found("founder")
    admin, writer = let_in(rig, founder, "admin", "--admin"), let_in(rig, founder, "writer")
    card = founder.field("card", "card", "new", "--store", cards)
    admin.do("sync")
    expect(hotel.field("state", "card", "use", card, "--since", "1970-01-01") == "cut-off", "the founder is not cut off")
    admin.attempt("sync", "--timeout", "30s")
    writer.write("still-in", b"text")
    rig.settle(writer, admin)
    now = states(admin)
    expect(now["admin"] == now["writer"] != now["founder"] and "still-in" in admin.tree(), f"after the founder's card: {now}")


def cancel_and_erase(rig: Rig, hotel: Device, cards: str) -> None:
    desk = rig.found("desk")
    stolen = let_in(rig, desk, "stolen", "--admin")
    card, keys = stolen.field("card", "card", "new", "--store", cards), rig.root / "keys"
    desk.do("sync")
    crack = [program("cranny-lab"), "crack", str(shutil.copytree(stolen.home, rig.root / "disk"))]
    subprocess.run([*crack, "--save-keys", keys], env={}, capture_output=True, check=True)
    stolen.do("card", "cancel")
    desk.do("sync")
    status, lines = hotel.attempt("card", "use", card, "--since", "now")
    expect(status == NOT_FINISHED and lines[0]["state"] == "pending", f"a cancelled card exits {status}: {lines}")
    held = rig.store.objects()
    subprocess.run([*crack, "--keys", keys, "--vandal", "--vandal-share", "0"], env={}, capture_output=True, check=True)
    expect(held.keys() - rig.store.objects().keys(), "setting up: the vandal erases nothing")
    desk.start()
    wait_until(
        lambda: after(1) and desk.attempt("devices")[0] == 0 and states(desk)["stolen"] == "revoked", 120, "the admin finishes unasked"
    )


@bar
def check() -> str:
    for scene in lose_the_end, reach_back, cancel_and_erase:
        with Rig() as rig:
            scene(rig, rig.device("hotel", init=False), rig.store.parts(1)[0])
    return "pending, nobody else, and done"
