"""The faults. Each runs in a thread of its own, and ends healed."""

import collections
import contextlib
import os
import shutil
import signal
import time

from browsers import Browser
from common import BROWSER_FAULTS, KEEPER_FAULTS, STORE_FAULTS
from devices import Device
from stores import Store


def device_fault(world, kind, device):
    if kind == "kill":
        device.kill(), world.pause(0, 15), device.start()
    elif kind == "freeze":
        device.freeze(True), world.pause(1, 35), device.freeze(False)
    elif kind == "cut":
        device.cut(world.dice.choice(["reset", "silent"])), world.pause(2, 45), device.cut(None)
    elif kind == "oneshot":
        device.kill()
        for _ in range(world.dice.randrange(2, 6)):
            world.pause(0, 6)
            device.do(world.dice.choice(["sync", "sync", "sync", "status"]), timeout=world.dice.choice([2, 5, 30]))
        device.start()
    elif kind == "interrupt":  # commands that overlap and are given up midway, with or without a daemon to serve them
        world.dice.random() < 0.5 or device.kill()

        def give_up():
            verb = world.dice.choice([["sync"], ["sync"], ["compact", device.folder], ["check", device.folder, "--repair"]])
            process = device.cranny(*verb)
            time.sleep(world.dice.expovariate(1))
            process.send_signal(world.dice.choice([signal.SIGINT, signal.SIGKILL]))
            code, _, text = device.finish(process)
            world.note("interrupted", dev=device.name, verb=verb[0], exit=code, text=text)

        for _ in range(4):
            [it.join() for it in [world.thread(give_up) for _ in range(world.dice.randint(1, 3))]]
        device.start()
    elif kind == "pause":
        world.note("device", dev=device.name, how="stopped", on=True)
        if device.do("pause")[0] == 0:
            began = world.now()
            world.pause(3, 25), device.do("sync")
            world.note("paused", dev=device.name, began=began)
        while device.do("resume")[0] not in (0, 77):
            time.sleep(1)
        world.note("device", dev=device.name, how="stopped", on=False)
    elif kind == "brake":  # 25 files are deleted at once, and fetched again
        base = f"own/m{world.serial()}"
        tokens = [world.write_own(device, f"{base}/{n}.bin") for n in range(25)]
        if device.do("sync", timeout=30)[0] == 0:
            device.braking = True
            world.note("restoring", dev=device.name, tokens=tokens), world.note("device", dev=device.name, how="braking", on=True)
            with device.disk_lock:
                shutil.rmtree(device.folder / base)
            began = world.now()
            world.pause(3, 20)
            held = device.do("sync")
            while (code := device.do("deletions", device.folder, "--undo")[0]) not in (0, 1, 77):
                time.sleep(1)
            world.note(
                "braked", dev=device.name, base=base, began=began, sync=held[0], undo=code, back=len(list(device.folder.glob(base + "/*")))
            )
            device.braking = False
            world.note("device", dev=device.name, how="braking", on=False)
    elif kind == "ignore":
        (device.folder / f"own/i{world.serial()}.private").parent.mkdir(exist_ok=True)
        (device.folder / f"own/i{world.serial()}-{device.name}.private").write_bytes(b"cranny-load-secret")
        world.note("ignored", dev=device.name)
    elif kind == "recard" and (old := device.card):  # its owner replaces the card, and tries both
        world.new_card(device)
        if device.card:
            device.do("sync")
            code, lines = world.outsider.do("card", "check", device.card)
            world.note("card-checked", dev=device.name, exit=code, lines=lines)
            lines = world.outsider.finish(
                world.outsider.spawn(world.bin / "cranny-lab", "crack", "--card", world.dice.choice([old, device.card]))
            )[1]
            lines and world.note("card-cracked", documents=len(lines[-1].get("documents", [])))
    elif kind == "versions":
        world.versions(device)
    elif kind == "evict":
        world.note("device", dev=device.name, how="evicted", on=True)
        part = device.folder / world.dice.choice(["", *(path.partition("/")[0] for path in device.files())])
        device.do("evict", part, timeout=world.dice.choice([1, 20]))
        world.pause(1, 20)
        while device.do("follow", device.folder, timeout=30)[0] not in (0, 1):
            time.sleep(1)
        world.note("device", dev=device.name, how="evicted", on=False)
    elif kind == "hold":  # a program keeps a file open, and writes to it much later
        world.note("device", dev=device.name, how="holding", on=True)
        with contextlib.suppress(OSError, IndexError):
            with device.disk_lock:
                device.discarded.clear()
                opened = open(device.folder / (path := world.dice.choice(device.common())), "r+b", buffering=0)
            with opened:
                world.pause(2, 20)
                with device.disk_lock:
                    began, old = world.now(), opened.read()
                    if os.fstat(opened.fileno()).st_ino not in device.discarded:  # unless the user has replaced it
                        os.pwrite(opened.fileno(), new := world.next_content(path, old, device.dice), 0)
                        opened.truncate(len(new))
                        device.changed("held-edit", began, path, old, new, size=len(new))
        world.note("device", dev=device.name, how="holding", on=False)
    elif kind in ("olddisk", "oldhome", "oldfolder"):
        backup, taken = device.snapshot("backup")
        world.pause(5, 60)
        with device.disk_lock, device.lock:
            device.kill()
            for part in ["home", "folder"] if kind == "olddisk" else [kind[3:]]:
                shutil.rmtree(device.root / part)
                shutil.copytree(backup / part, device.root / part)
            world.note("restored", dev=device.name, what=kind, taken=taken)
            device.look()
        shutil.rmtree(backup), world.pause(0, 5), device.start()
    elif kind in ("lose", "rejoin", "revoke", "travel", "recover", "card"):
        with world.changing:
            if not world.spendable(device) or kind == "card" and not device.card:
                return
            device.doomed = True
        if kind in ("revoke", "card"):
            world.thieves[device.name] = Device(world, f"thief-{device.name}", False), device.snapshot("stolen")[0]
            world.crack(device.name, "before")
        elif kind == "travel":
            with device.disk_lock:
                device.act()
                device.gone = True
                world.note("leaving", dev=device.name)
            [it.unlink() for it in device.folder.glob("own/*.private")]
            code = device.do("travel", "--force", timeout=60)[0]
            world.note("travelled", dev=device.name, exit=code, left=device.files())
            device.kill()
        else:
            with device.disk_lock:
                world.dice.random() < 0.5 or device.act()
            device.do(world.dice.choice(["status", "sync"]))  # the disk is lost as soon as this answers
            with device.disk_lock:
                device.kill()
                device.gone = True
        world.thread(world.use_card if kind == "card" and device.card else world.revoke, device)
        world.ending.is_set() or world.add(
            device.admin or kind == "recover", device.folder if kind == "rejoin" else None, by_kit=kind == "recover"
        )
        while (device.name, "done") not in world.claims and not world.ending.wait(1):
            pass
        if kind in ("revoke", "card") and (device.name, "done") in world.claims:
            with device.disk_lock:
                held = sorted(path for path in device.look() if path.startswith("own/"))
            lines = (admin := world.admin()).do("exposure", device.name, "--list")[1]
            if lines and "could_hold" in lines[0]:
                world.note(
                    "exposure",
                    victim=device.name,
                    held=[it for it in held if it in admin.seen],
                    named=[it for it in lines[0]["could_hold"] if it.startswith("own/")],
                )
        world.pause(5, 6)
        device.gone = True
    elif kind in ("role", "demote") and not device.admin:
        world.note("role", dev=device.name, on=kind == "demote")
        world.insist("role", device.name, "admin" if kind == "role" else "read-only")
        world.pause(2, 20)
        world.insist("role", device.name, "writer")
        world.pause(10, 11)
        world.note("role", dev=device.name, on=False)


def browser_fault(world, kind, browser):
    if kind in ("kill", "freeze", "cut"):
        device_fault(world, kind, browser)
    elif kind == "freezetab":
        browser.freeze(True, tab_only=True), world.pause(1, 35), browser.freeze(False)
    elif kind == "sleep":
        browser.chromium.run(browser.chromium.holder, 'new BroadcastChannel("sleep").postMessage(0)')
        time.sleep(2), browser.until_up()
    elif kind == "secondtab" and (first := browser.chromium.holder):
        second = browser.chromium.open_tab()
        world.pause(1, 8)
        if world.dice.random() < 0.5:
            browser.chromium.run(second, "useItHere()"), world.pause(0, 8)
        world.note("device", dev=browser.name, how="down", on=browser.chromium.holder != second)
        browser.chromium.close_tab(first), browser.until_up()
    elif kind == "oldprofile":
        backup, taken = browser.snapshot("backup")
        world.pause(5, 60), browser.kill(), time.sleep(1)
        shutil.rmtree(browser.profile), backup.rename(browser.profile)
        browser.restored_from = taken
        browser.start()
    elif kind in ("evict", "revoke"):
        browser.doomed = True
        if kind == "evict":  # the storage goes under the running worker, as soon as it has answered
            browser.status()
            browser.chromium.send("Storage.clearDataForOrigin", browser.chromium.holder, origin=browser.chromium.origin, storageTypes="all")
            world.note("leaving", dev=browser.name)
            world.pause(0, 8), browser.kill()
        else:
            browser.snapshot("stolen")
            world.stolen[browser.name] = Browser(world, f"thief-{browser.name}", False)
        world.thread(world.revoke, browser)
        world.ending.is_set() or world.add_browser(browser.admin)
        while (browser.name, "done") not in world.claims and not world.ending.wait(1):
            pass
        world.pause(5, 6)
        browser.gone = True
        browser.kill()


def keeper_fault(world, kind, keeper):
    if kind != "revoke":
        return device_fault(world, kind, keeper)
    with world.changing:
        if len(world.present(world.keepers)) < 2 or any(it.doomed and not it.gone for it in world.keepers):
            return
        keeper.doomed = True
    world.thieves[keeper.name] = Device(world, f"thief-{keeper.name}", False), keeper.snapshot("stolen")[0]
    world.crack(keeper.name, "before")
    world.revoke(keeper)
    keeper.gone = True
    other = world.present(world.keepers)[0]
    while not world.ending.is_set() and other.do("lender", "on", other.folder, *world.terms(), timeout=60)[0] not in (0, 1):
        time.sleep(2)
    world.ending.is_set() or world.add_keeper()


def store_fault(world, kind):
    store, count = world.dice.choice(world.in_use), len(world.in_use)
    if kind == "alldisks":  # every store goes back to a backup of one instant
        disks = [it.backup() for it in world.in_use]
        world.pause(5, 30), [it.fail("reset") for it in world.in_use], world.pause(1, 5)
        [it.heal(disk) for it, disk in zip(world.in_use, disks)]
        world.pause(20, 21)
        world.insist("check", "--repair", timeout=90)
        [it.join(60) for it in [world.thread(lambda it=it: it.do("check", it.folder, "--repair", timeout=60)) for it in world.members()]]
        [world.note("repaired", store=it.index) for it in world.in_use]
    elif kind == "swapstore":
        world.stores.append(new := Store(world, len(world.stores)))
        world.note("swap", on=True)
        new.make_stale(world.options.stale * 0.45)  # the probe doubles what it sees
        if world.insist("store add", new.url, "--staleness", f"{int(world.options.stale * 1000)}ms"):
            world.in_use.append(new)
            if world.insist("store remove", store.url):
                world.pause(15, 16)
                world.in_use.remove(store)
                store.fault = "reset"
                store.stop(), shutil.rmtree(store.dir)
                world.note("destroyed", store=store.index)
                world.insist("store destroyed", store.url)
                [world.thread(world.new_card, it) for it in world.members() if it.card]
        world.note("swap", on=False)
    elif kind == "blackout":
        some = world.dice.sample(world.in_use, world.dice.randint(min(2, count), count))
        [it.fail(world.dice.choice(["refuse", "reset", "silent", "frozen", "full"])) for it in some]
        world.pause(2, 25)
        [it.heal() for it in some]
    elif kind in ("storedisk", "refill") and count >= 3:
        disk = world.old_disks.pop(store.index, None) or store.backup(empty=world.dice.random() < 0.3)
        world.pause(3, 60), store.fail("reset"), world.pause(0, 5), store.heal(disk, on_top=world.dice.random() < 0.15)
        if kind == "refill":  # another goes out while this one is refilled
            (
                world.pause(0, 4),
                (other := world.dice.choice([it for it in world.in_use if it is not store])).fail("reset"),
                world.pause(5, 30),
                other.heal(),
            )
        time.sleep(world.options.stale + 2)
        world.pause(0, 20)
        world.insist("store restored", store.url, timeout=90)  # no other store fails until an admin has repaired this one
        world.note("repaired", store=store.index)
    elif kind == "rationed":
        some = world.in_use[:] if world.dice.random() < 0.5 else [store]
        [it.fail(kind) for it in some], world.pause(5, 40), [it.heal() for it in some]
    elif kind not in ("storedisk", "refill"):
        store.fail(world.dice.choice(["refuse", "reset", "silent", "frozen"]) if kind == "outage" else kind)
        world.pause(2, 40), store.heal()


def victim(world, kind):
    """Any member; for `relay`, one of the two that have put the most lately, as relays and movers do."""
    puts = collections.Counter(it[2] for it in world.requests[-3000:] if it[4] == "PUT" and it[1] > world.now() - 4)
    members = sorted(world.members(), key=lambda it: -puts[it.name])
    return world.dice.choice(members[:2] if kind == "relay" else members)


def fault(world, kind):
    if kind in STORE_FAULTS:
        if world.store_busy.acquire(False):
            try:
                store_fault(world, kind)
            finally:
                world.store_busy.release()
    elif kind in ("browser", "keeper"):
        devices, kinds, apply = (
            (world.browsers, BROWSER_FAULTS, browser_fault) if kind == "browser" else (world.keepers, KEEPER_FAULTS, keeper_fault)
        )
        if (devices := world.present(devices)) and (device := world.dice.choice(devices)).busy.acquire(False):
            try:
                kind = world.dice.choices(kinds, [0.4 if it in ("evict", "revoke") else 1 for it in kinds])[0]
                world.until_writing(device)
                world.note("fault", dev=device.name, what=kind)
                apply(world, kind, device)
            finally:
                device.busy.release()
    elif kind == "link":
        world.link(world.dice.choice(world.members()))
    elif kind == "cards":
        [it.join() for it in [world.thread(fault, world, "card") for _ in range(3)]]
    elif kind == "join":
        len(world.members()) > world.options.devices or world.add()
    elif kind == "compact":
        ready = [it for it in world.members() if it.daemon]
        [it.join(15) for it in [world.thread(it.do, "compact", it.folder) for it in ready if not it.admin]]
        [it.join(25) for it in [world.thread(it.do, "compact", it.folder) for it in ready if it.admin]]
        (admin := world.admin()).do("check", admin.folder, timeout=60)
    elif kind == "browse":
        device = world.dice.choice(world.members())
        if device.daemon and (files := [it for it in device.files() if ".conflict" not in it]):
            device.do("history", device.folder / world.dice.choice(files))
            device.do("ls", device.folder)
            device.do("sync")
    elif (device := victim(world, kind)).busy.acquire(False):
        try:
            kind = world.dice.choice(["kill", "freeze", "cut"]) if kind == "relay" else kind
            device_fault(world, kind, device)
        finally:
            device.busy.release()
