"""What each released commit left on stores and devices still works, and a device that stays on it loses no saved write."""

import os
from concurrent.futures import ThreadPoolExecutor

from releases import FORMAT, last_release
from rig import REVOKED, Device, Rig, bar, expect, need, release


def holds(device: Device, files: dict[str, bytes], when: str) -> None:
    tree = device.tree()
    wrong = sorted(path for path in tree.keys() | files.keys() if tree.get(path) != files.get(path))
    expect(not wrong, f"{when}, {device.name} is wrong about {wrong[:5]}")


def opens(old: str) -> str:
    with Rig() as rig:
        new, rig.cranny = rig.cranny, old
        files: dict[str, bytes] = {}
        outcomes: list[str] = []

        def write(device: Device, path: str, data: bytes) -> None:
            device.write(path, data)
            files[path] = data

        def link_opens(name: str) -> None:
            guest = rig.device(name, init=False)
            guest.do("open", link, guest.folder / "copy")
            expect(guest.tree() == {"copy": files["shared.txt"]}, "the old link does not open its document")

        def straggle(path: str) -> None:
            """The old program may refuse to work; what it calls saved must arrive."""
            rig.cranny = old
            straggler.write(path, path.encode())
            exit_status, _ = straggler.attempt("sync", "--timeout", "20s")
            says_saved = exit_status == 0 or any(line.get("state") == "in-sync" for line in straggler.attempt("status")[1])
            rig.cranny = new
            rig.settle(admin, writer)
            files.update({p: p.encode() for p in admin.tree() if p.startswith("straggler-")})
            expect(not says_saved or path in files, f"the old program calls {path} saved, and it never arrived")
            holds(writer, files, "after the old program's write")
            outcomes.append("arrived" if path in files else "refused")

        # The old program.
        admin = rig.device("admin")
        kit = admin.field("recovery_kit", "create", admin.folder, "--staleness", "0s", *(f"--store={url}" for url in rig.store.parts(3)))
        writer, away, straggler, stolen = (rig.join(admin, name) for name in ("writer", "away", "straggler", "stolen"))
        for number in range(20):
            write(admin, f"notes/{number}.txt", os.urandom(number * 100))
        for path in ("story.txt", "deleted.txt", "shared.txt", "field.txt"):
            write(admin, path, b"first " + path.encode())
        write(writer, "video.bin", os.urandom(20_000_000))
        rig.settle(admin, writer, away, straggler, stolen)
        away.write("field.txt", b"edited while away")
        link = admin.field("link", "share", admin.folder / "shared.txt")
        write(writer, "story.txt", b"second draft")
        rig.settle(writer, admin)
        admin.do("revoke", "stolen", "--since", "now")
        (admin.folder / "deleted.txt").unlink()
        del files["deleted.txt"]
        write(admin, "after.txt", b"saved after the revocation")
        admin.do("sync")
        left = dict(files)
        with rig.store.lock:
            stores_as_left = {name: list(states) for name, states in rig.store.states.items()}

        # The new program.
        rig.cranny = new
        for device in (admin, writer) * 2:
            device.do("sync")
            holds(device, files, "after the upgrade")
        story = writer.folder / "story.txt"
        versions = [line["version"] for line in writer.do("history", story) if "version" in line]
        expect(len(versions) == 2, f"history lists {len(versions)} versions of a file that has 2")
        writer.do("restore", story, "--version", versions[-1])
        admin.do("restore", admin.folder / "deleted.txt")
        files |= {"story.txt": b"first story.txt", "deleted.txt": b"first deleted.txt"}
        write(writer, "upgraded.txt", b"saved by the new program")
        rig.settle(writer, admin)
        for device in admin, writer:
            holds(device, files, "after restoring")
        link_opens("guest")
        straggle("straggler-1.txt")

        files["field.txt"] = b"edited while away"
        rig.settle(away, admin, writer)
        for device in away, admin, writer:
            holds(device, files, "after the absent device's return")
        had = stolen.tree()
        expect(stolen.attempt("sync", "--timeout", "20s")[0] == REVOKED, "the device that the old program revoked is not told so")
        expect(stolen.tree().items() <= had.items(), "the device that the old program revoked fetched something")

        states = [line.get("state") for line in admin.do("revoke", "away", "--since", "now")]
        expect(
            "done" in states and away.attempt("sync", "--timeout", "20s")[0] == REVOKED,
            f"a further revocation says {states}, and is not in force",
        )
        straggle("straggler-2.txt")
        admin.do("upgrade", admin.folder)
        expect(admin.field("format", "status") == FORMAT, "the space is not upgraded")
        straggle("straggler-3.txt")
        link_opens("later-guest")
        newcomer = rig.join(admin, "newcomer")
        rig.settle(admin, newcomer)
        files.update({p: p.encode() for p in admin.tree() if p.startswith("straggler-")})
        holds(newcomer, files, "fetching everything from the stores")

        # The kit alone, on the stores as the old program left them.
        rig.store.states = stores_as_left
        fresh = rig.device("fresh")
        (rig.root / "kit").write_text(kit)
        fresh.do("recover", fresh.folder, "--kit-file", rig.root / "kit")
        fresh.do("sync")
        holds(fresh, left, "recovered from the kit")
        return ", ".join(outcomes)


@bar
def check() -> str:
    programs = [release(1), release(2), last_release(), need("cranny-0.3.0"), release(3), release(4)]
    with ThreadPoolExecutor() as pool:
        outcomes = dict(zip(map(os.path.basename, programs), pool.map(opens, programs), strict=True))
    return f"devices, history, link, revocations and kit all work; the old programs' later writes: {outcomes}"
