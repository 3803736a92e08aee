"""A card is printed. Its device then joins a space, moves its keys and sees a credential replaced, and every device stops.

Right: the card opens nothing, no copy of the disk opens anything after its `cut off`, and an admin that starts later reaches `done`
unasked, although a thief has erased the alarm. `store credential` names only the card that has the old credential printed on it.
"""

import contextlib
import json
import shutil
import subprocess

from rig import Line, Rig, Word, after, bar, expect, program, wait_until
from servers import serving


def crack(*words: Word) -> Line:
    ran = subprocess.run([program("cranny-lab"), "crack", *map(str, words)], env={}, capture_output=True, check=True)
    report: Line = json.loads(ran.stdout.splitlines()[-1])
    return report


@bar
def check() -> str:
    with Rig() as rig, contextlib.ExitStack() as servers:
        tokens, keys = rig.root / "tokens", rig.root / "keys"
        tokens.write_text("first-token\nsecond-token\n")
        url = servers.enter_context(
            serving(program("cranny-lab"), "store", "--listen", "ADDR", "--dir", rig.root / "s", "--token-file", tokens)
        )
        desk, laptop, hotel = rig.device("desk"), rig.device("laptop"), rig.device("hotel", init=False)
        for device in rig.devices:
            del device.env["http_proxy"]
        desk.env["CRANNY_STORE_TOKEN"] = "first-token"
        desk.start()
        disks = []

        def enter(space: str) -> None:
            desk.do("create", desk.folder / space, "--store", f"{url}/{space}", "--staleness", "0s")
            desk.write(f"{space}/sources.txt", b"names")
            laptop.do("join", desk.field("invite", "invite", desk.folder / space), laptop.folder / space)
            disks.append(shutil.copytree(laptop.home, rig.root / f"disk-{space}"))

        enter("news")
        card = laptop.field("card", "card", "new", "--store", rig.store.url)
        desk.do("card", "new")
        enter("leads")
        laptop.env |= {"CRANNY_NEW_PASSPHRASE": "sesame", "CRANNY_PASSPHRASE": "sesame"}
        laptop.do("passphrase")
        desk.env["CRANNY_STORE_TOKEN"] = "second-token"
        for space in "news", "leads":
            named = desk.field("cards_to_print_again", "store", "credential", desk.folder / space, f"{url}/{space}")
            expect(named == ["owner-of-desk/desk"], f"`store credential` names {named}")
        laptop.do("sync")
        tokens.write_text("second-token\n")
        wait_until(lambda: {"card_state": "broken"} in desk.do("status"), 30, "`status` says that the desk's card is refused")
        tokens.write_text("first-token\nsecond-token\n")  # so that the cracker is answered
        desk.stop()

        taken = shutil.copytree(laptop.home, rig.root / "disk-last")
        expect(crack(taken, "--passphrase", "sesame", "--save-keys", keys)["titles"] == 2, "the cracker opens nothing to begin with")
        alone = crack("--card", card)
        expect(alone["served"] and not alone["pickup_opened"] and not alone["titles"], f"the card alone gives {alone}")
        states = {line["space"]: line["state"] for line in hotel.do("card", "use", card)}
        expect(states == {"news": "cut-off", "leads": "cut-off"}, f"the card says {states}")
        for disk in *disks, taken:
            wait_until(lambda: not crack(disk, "--passphrase", "sesame")["unanswered"], 30, "the store answers the cracker")  # noqa: B023
            expect(not crack(disk, "--passphrase", "sesame")["pickup_opened"], f"{disk} opens after `cut off`")

        crack(taken, "--passphrase", "sesame", "--keys", keys, "--vandal", "--vandal-share", "0")
        desk.start()
        wait_until(
            lambda: after(1) and [line["state"] for line in desk.do("devices") if line["device"] == "laptop"] == ["revoked"] * 2,
            120,
            "the admin finishes unasked",
        )
        expect(not crack(taken, "--passphrase", "sesame", "--keys", keys)["gains"], "live keys gain something after `done`")
        return "cut off in both spaces, and done unasked"
