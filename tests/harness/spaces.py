"""Several spaces and people in a `World`, with no daemon unless one is started."""

import rig
from folders import stop
from rig import Line, Word, present
from world import Device, State, World, thread


def machine(world: World, label: str, name: str, member: str) -> Device:
    """A computer whose device is called member/name. It runs no daemon unless it is started."""
    device = Device(world, label)
    device.do("init", name, "--member", member)
    return device


def create(device: Device, space: str) -> str:
    urls = [word for store in device.world.stores for word in ("--store", store.url)]
    return device.do("create", device.root / space, *urls, "--staleness", "0s")[0]["recovery_kit"]


def let_in(sponsor: Device, joiner: Device, space: str, *options: Word, admin: Device | None = None) -> None:
    """An invite and a join, with `run` on the sponsor (and the admin) only for as long as that takes."""
    invite = sponsor.do("invite", sponsor.root / space, *options)[0]["invite"]
    started = [device for device in (sponsor, admin) if device and not device.running()]
    for device in started:
        device.start()
    joiner.do("join", invite, joiner.root / space)
    for device in started:
        stop(device)


def states(lines: list[Line]) -> list[str]:
    return [line["state"] for line in lines if "state" in line]


def roster(device: Device, space: str) -> list[tuple[str, str, str]]:
    return [(line["device"], line["role"], line["state"]) for line in device.do("devices", device.root / space) if "role" in line]


def pair(old: Device, new: Device, *options: Word) -> None:
    """`cranny pair` on both. Spaces land beside the devices' other folders."""
    codes, results = [], []
    host = thread(
        lambda: results.append(old.attempt("pair", "--into", old.root, *options, on_line=lambda line: codes.append(line.get("code"))))
    )
    rig.wait_until(lambda: codes, 30, "the pairing code")
    new.do("pair", present(codes[0]), "--into", new.root)
    host.join(60)
    rig.expect(results and results[0][0] == 0, f"`pair` fails: {results}")


def erase_news(world: World, reader: Device, before: list[dict[str, State]]) -> None:
    """Deletes what is new among the names that a device's `sync` asks for, as any member's thief can."""
    began = len(world.requests)
    reader.do("sync")
    named = {request.name for request in list(world.requests)[began:] if request.who == reader.name}
    for store, old in zip(world.stores, before, strict=True):
        store.heal({name: state for name, state in store.disk().items() if name not in named or name in old})
