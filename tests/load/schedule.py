"""One run: set up, load and faults, and reading everything back."""

import os
import time

from common import STORE_FAULTS, digest
from devices import Device
from faults import fault


def watch(world):
    while not world.closed:
        world.loads.append(os.getloadavg()[0])
        for device in list(world.devices.values()):
            with device.disk_lock:
                device.gone or device.look()
        time.sleep(0.5 if world.options.devices < 12 else 2)


def run(world):
    options, founder, world.outsider = world.options, world.add(admin=True), Device(world, "outsider", False)
    roles = {line["url"]: line["role"] for line in founder.do("store", "list")[1]}
    world.note("space", homes=[it.index for it in world.stores if roles[it.url] == "home"], options=vars(options))
    for number in range(1, options.admins):
        world.add(admin=True)
    [it.join() for it in [world.thread(world.add) for _ in range(options.devices - options.admins)]]
    options.aged and world.age()
    if options.lender:
        founder.do("lender", "on", founder.folder, "--kit-file", world.kit, "--after", f"{options.lender}s", timeout=60)
        founder.lends = True
    world.thread(watch, world)
    for _ in range(options.keepers):
        world.add_keeper()
    options.keepers and world.fill_vault()
    [it.join() for it in [world.thread(world.add_browser, number % 2 == 1) for number in range(options.browsers)]]
    world.latency = options.latency / 1000
    for store in world.stores:
        store.make_stale(options.stale)
    world.note("load")
    sleepers = [it for it in world.members() if not it.admin][: options.asleep]
    for device in world.members():
        world.employ(device, 0.05 if device in sleepers else None)
    for browser in world.browsers:
        world.employ(browser, 3)
    for device in sleepers:
        device.busy.acquire(), device.kill()
    weights = {
        "kill": 4,
        "freeze": 2,
        "cut": 2,
        "oneshot": 2,
        "compact": 3,
        "outage": 2,
        "revoke": 0.7,
        "lose": 0.5,
        "rejoin": 0.4,
        "role": 0.4,
        "travel": 0.4,
        "recover": 0.3,
        "demote": 0.5,
        "swapstore": 0.4,
        "card": 0.6,
        "cards": 0.2,
        "link": 2,
        "versions": 2,
        "browser": 8 * options.browsers,
        "keeper": 3 * options.keepers,
    }
    end, faults = world.now() + options.seconds, []

    def draw(kinds, gap):
        while time.sleep(world.dice.expovariate(1 / gap)) or world.now() < end:
            if kinds and (end - world.now()) % 130 > 40 - 40 * (end - world.now() < 40):  # calm spells let lateness show
                faults.append(world.thread(fault, world, world.dice.choices(kinds, [weights.get(it, 1) for it in kinds])[0]))

    options.store_gap and world.thread(draw, [it for it in options.faults if it in STORE_FAULTS], options.store_gap)
    draw(options.faults + ["browser"] * bool(options.browsers) + ["keeper"] * bool(options.keepers), options.gap)
    world.ending.set()
    [it.start() for it in sleepers]
    deadline = world.now() + 100
    [it.join(max(0, deadline - world.now())) for it in faults]
    finale(world)


def finale(world):
    """With every fault healed, the daemons must settle by themselves. Then all is read back."""
    calm = world.note("calm")["t"]
    time.sleep(5)

    def is_settled():
        trees = [it.look() for it in world.members()] + [it.tree() for it in world.present(world.browsers)]
        done = all((it["victim"], world.last_stage()) in world.claims for it in world.events if it["kind"] == "revoke")
        return (
            done
            and all(tree == trees[0] for tree in trees)
            and world.now() > 8 + max(it["t"] for it in world.events if it["kind"] in ("file", "calm"))
        )

    while not is_settled() and world.now() < calm + 75:
        time.sleep(1)
    world.note("settled", seconds=world.now() - calm)

    def report(device, when):
        device.do("status"), device.do("ls", device.folder)
        aged = {it.name: digest(it.read_bytes()) for it in device.folder.glob("aged/*")}
        world.note(
            "final",
            dev=device.name,
            when=when,
            tree=device.look(),
            private=[it.name for it in device.folder.glob("own/*.private")],
            aged=sorted({name for name, _ in aged.items() ^ world.aged.items()}),
        )

    [it.join() for it in [world.thread(report, it, "settled") for it in world.members()]]
    for browser in world.present(world.browsers):
        browser.status()
        world.note("browser-final", dev=browser.name, tree=browser.tree())
    for keeper in world.present(world.keepers):
        keeper.do("ls", keeper.folder), keeper.do("check", keeper.folder, timeout=60)
    [it.join() for it in [world.thread(it.do, "compact", it.folder) for it in world.members()]]
    (admin := world.admin()).do("compact", admin.folder, timeout=60)
    time.sleep(world.options.stale + 1)
    admin.do("check", admin.folder, timeout=60)
    cracks = [world.thread(world.crack, victim, "end") for victim in world.thieves if (victim, world.last_stage()) in world.claims]
    cracks += [world.thread(world.open_link, link) for link in world.links]
    if recovered := world.add(admin=True, idle=True, by_kit=True):
        recovered.do("sync", timeout=60)
        report(recovered, "kit")
    if newcomer := world.add(idle=True):
        newcomer.do("sync", timeout=60)
        report(newcomer, "newcomer")
        paths = world.dice.sample(sorted(newcomer.seen), min(12, len(newcomer.seen)))
        for path in paths:
            for device in (admin, newcomer):
                device.do("history", device.folder / path)
        for path in [it for it in paths if ".conflict" not in it][:4]:
            old = [it for it in newcomer.do("history", newcomer.folder / path)[1] if not it["current"] and not it["deleted"]]
            if old and newcomer.do("restore", newcomer.folder / path, "--version", old[-1]["version"])[0] == 0:
                world.note("restore", dev=newcomer.name, path=path, size=old[-1]["size"], got=newcomer.look().get(path))
    [it.join() for it in cracks]
    world.note("inventory", names=sorted({name for store in world.stores for name in store.names()}))
