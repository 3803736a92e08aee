"""The release of format 4 leaves a vault, bundles, a mount's spool, a card, a link, a kit, an unused invite, a paused save and a revocation
that it could not finish. Every device is then updated.

Right: all of it works, the revocation ends with nothing left for the live keys, and that release refuses an updated home.
"""

import os
import subprocess

import rig
from bundles import FILES, small_blobs
from folders import found, join, opened, put, stop, tree, use_program
from mounts import is_mounted, need_fuse
from releases import everyone_on
from rig import after, expect, wait_until
from vaults import lend
from world import Device, World


def holds(device: Device, files: dict[str, bytes], when: str) -> None:
    has = tree(device)
    wrong = sorted(path for path in has.keys() | files.keys() if has.get(path) != files.get(path))
    expect(not wrong, f"{when}, {device.name} is wrong about {len(wrong)} files: {wrong[:5]}")


@rig.bar
def check() -> str:
    need_fuse()
    old = rig.release(4)
    with World(3) as world:
        files: dict[str, bytes] = {}
        place, keys, thief = world.root / "Mount", world.root / "keys", Device(world, "thief")

        def save(device: Device, path: str, data: bytes) -> None:
            put(device, path, data)
            files[path] = data
            device.do("sync")

        try:
            with everyone_on(old):
                ana = found(world, "ana", world.stores)
                ana.start()
                ben, cai, carded, stolen = (join(world, ana, name, [], ["--names-only"]) for name in ("ben", "cai", "carded", "stolen"))
                for number in range(FILES):
                    save(ana, f"note{number}", os.urandom(600))
                save(ana, "archive", os.urandom(2_000_000))
                for text in b"first", b"second":
                    save(ana, "story", text)
                save(ana, "shared", b"for outsiders")
                link = ana.do("share", ana.folder / "shared")[0]["link"]
                ana.do("role", ana.folder, "carded", "read-only")  # any change of keys, after which the admin bundles
                wait_until(lambda: after(1) and small_blobs(world) < 20, 180, "setting up: nothing is bundled")
                lend(world, ana)
                wait_until(lambda: after(1) and ana.do("status")[0]["vaulted_bytes"] >= 2_000_000, 180, "setting up: nothing is vaulted")
                card = next(line["card"] for line in carded.do("card", "new") if "card" in line)
                invite = ana.do("invite", ana.folder)[0]["invite"]
                stolen.do("sync")
                stolen.do("get", stolen.folder / "archive")
                thief.crack(stolen.home, "--keys-only", "--save-keys", keys)
                save(ana, "secret", b"saved after the theft")

                ben.start()
                wait_until(lambda: ben.attempt("mount", ben.folder, place)[0] == 0, 60, "setting up: the mount")
                ben.do("sync")
                ben.disconnect()
                draft = os.open(place / "draft", os.O_WRONLY | os.O_CREAT)
                os.write(draft, files.setdefault("draft", os.urandom(300_000)))
                os.fsync(draft)
                os.close(draft)
                ben.kill()
                ben.reconnect()
                cai.do("sync")
                cai.do("pause")
                put(cai, "paused", files.setdefault("paused", b"written in a pause"))
                stop(ana)
                world.stores[2].fail("refuse")
                ana.do("revoke", "stolen", "--since", "now", "--until", "cut-off", timeout=120)
                world.stores[2].heal()

            ana.start()
            ben.start()
            wait_until(lambda: is_mounted(place), 60, "the mount is not back")
            cai.do("resume")
            ana.do("revoke", "stolen", "--since", "now", "--until", "moved", timeout=300)
            gains = thief.crack(stolen.home, "--keys", keys)["gains"]
            expect(not gains, f"after the earlier release's revocation is finished, the live keys gain {gains}")
            for device in cai, ben, ana:
                device.do("sync", timeout=120)
            holds(ana, files, "after the update")
            expect(all((place / path).read_bytes() == files[path] for path in ("archive", "note7", "draft")), "the mount shows other bytes")
            expect(len([it for it in cai.do("history", cai.folder / "story") if "version" in it]) == 2, "the history has changed")
            expect(opened(world, link) == files["shared"], "the link does not open")

            newcomer = world.device("newcomer")
            newcomer.do("join", invite, newcomer.folder, timeout=300)
            newcomer.do("sync", timeout=300)
            holds(newcomer, files, "with the earlier release's invite")

            world.device("friend").do("card", "use", card, "--yes", timeout=120)
            expect(carded.attempt("sync")[0] == rig.REVOKED, "the card has not cut its device off")
            ana.do("revoke", "carded", "--since", "now", timeout=300)
            ana.do("check", ana.folder, timeout=300)

            use_program(cai, old)
            status, _, said = cai.attempt("sync", timeout=20)
            expect(status == 1 and "install the latest" in said, f"on an updated home the earlier release exits {status}: {said[-200:]}")

            for device in ana, ben:
                device.kill()
            fresh = world.device("fresh")
            fresh.do("recover", fresh.folder, "--kit-file", world.root / "kit", "--yes", "--names-only", timeout=300)
            fresh.do("revoke", "ana", "--since", "now", "--until", "cut-off", timeout=300)
            fresh.start()
            lend(world, fresh)
            fresh.do("follow", fresh.folder, timeout=300)
            fresh.do("sync", timeout=300)
            holds(fresh, files, "recovered from the kit")
        finally:
            for device in world.devices.values():
                device.kill()
            subprocess.run(["fusermount3", "-uz", place], capture_output=True)
        return f"{len(files)} files, the vault, spool, link, invite, card and kit all work, and the revocation ends"
