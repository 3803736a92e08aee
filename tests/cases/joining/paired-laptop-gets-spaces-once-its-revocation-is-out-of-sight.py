"""Pia's desktop and laptop are paired, and an editor revokes the laptop. The desktop then loses sight of the editor's space, each
time in another way. It has offered the laptop a space of its own, or does so later.

Right: the laptop gets neither space, nor the name of the later one, until the two are paired again.
CONTROL=1 revokes nobody and loses no space, and the laptop gets both.
"""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import offers
import rig
from rig import CONTROL, Answer, Device, Headers, Rig

Way = Callable[[Rig, Device, Device], None]


def revoke_both(_: Rig, editor: Device, desk: Device) -> None:
    editor.do("revoke", "--member", "pia", "--since", "now")


def revoke_both_and_forget(world: Rig, editor: Device, desk: Device) -> None:
    revoke_both(world, editor, desk)
    desk.attempt("sync", desk.folder / editor.name)
    desk.do("forget", desk.folder / editor.name)


def refuse(world: Rig, editor: Device, desk: Device) -> None:
    """The editor's store takes the desktop's key no longer, so that reads no notice."""
    revoke_both(world, editor, desk)
    answer = world.store.answer

    def refusing(who: str, method: str, name: str, headers: Headers, body: bytes) -> Answer:
        return (401, b"") if name.startswith("/s1/") else answer(who, method, name, headers, body)

    world.store.answer = refusing  # type: ignore[method-assign]


def refuse_and_forget(world: Rig, editor: Device, desk: Device) -> None:
    refuse(world, editor, desk)
    desk.do("forget", desk.folder / editor.name, "--force")


def leave(_: Rig, editor: Device, desk: Device) -> None:
    editor.do("revoke", "pia/laptop", "--since", "now")
    desk.do("forget", desk.folder / editor.name)


def leaks(way: Way) -> list[str]:
    with Rig() as world:
        first, second = world.store.parts(2)
        ana, eva, desk, laptop = world.device("ana"), world.device("eva"), world.device("desk", False), world.device("laptop", False)
        desk.do("init", "desktop", "--member", "pia")
        laptop.do("init", "laptop", "--member", "pia")
        for admin, url in ((ana, first), (eva, second)):
            admin.do("create", admin.folder, "--store", url, "--staleness", "0s")
            admin.start()
            desk.do("join", admin.field("invite", "invite", admin.folder), desk.folder / admin.name)
        desk.start()
        offers.pair(desk, laptop)
        desk.stop()

        def found(name: str) -> None:
            desk.do("create", desk.folder / name, "--store", first, "--staleness", "0s")
            desk.write(f"{name}/source.txt", b"Call on Mondays.\n")

        found("offered")
        desk.do("sync")
        laptop.attempt("sync")
        if not CONTROL:
            way(world, eva, desk)
        found("later")
        for device in (desk, laptop) * 3:
            device.attempt("sync", "--timeout", "20s")
        got = [path for path in laptop.tree() if path.endswith("source.txt")]
        if CONTROL:
            assert len(got) == 2, got
            return []
        return got + [folder.name for folder in laptop.folder.glob("later")]


@rig.bar
def check() -> str:
    ways: list[Way] = [revoke_both, revoke_both_and_forget, refuse, refuse_and_forget, leave]
    with ThreadPoolExecutor(len(ways)) as pool:
        found = {way.__name__: got for way, got in zip(ways, pool.map(leaks, ways), strict=True) if got}
    rig.expect(not found, f"the revoked laptop has {found}")
    return "the revoked laptop gets nothing"
