"""A space of each earlier release serves both programs until an admin is updated. That admin raises the format unasked.

Right: until then an updated member saves and cuts off. The upgrade moves nothing. An older program then says that it must be
updated, calls nothing saved, and loses nothing.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from folders import opened, put, settle, stop, tree, use_program
from releases import FORMAT, STOPPED, format_on, install, last_release, old_device, old_space, saves
from rig import bar, expect, need, release
from world import Device, World


def revokes(admin: Device, name: str, timeout: float = 90) -> bool:
    return "done" in [line.get("state") for line in admin.attempt("revoke", name, "--since", "now", timeout=timeout)[1]]


def upgrades(world: World, old: str, earlier: int) -> None:
    ana, deputy, ben, sleeper, stolen = old_space(world, old, "ana", "deputy", "ben", "sleeper", "stolen")
    put(ana, "film.bin", os.urandom(3_000_000))
    ana.do("role", ana.folder, "deputy", "admin")
    settle(ana, deputy, ben)
    phone = old_device(world, old, "phone")
    ana.start()
    ben.start()
    phone.do("join", ben.do("invite", ben.folder, "--mine")[0]["invite"], phone.folder, timeout=120)
    stop(ben)
    stop(ana)
    link = ana.do("share", ana.folder / "draft.txt")[0]["link"]
    invite = ana.do("invite", ana.folder)[0]["invite"]

    install(ben)
    expect(saves(ben, "new.txt", 60) and saves(deputy, "old.txt", 60), "the two programs do not both save")
    ben.do("revoke", "phone", "--since", "now", "--until", "cut-off")
    expect(phone.attempt("sync", timeout=20)[0] == 77, "the updated member has not cut its device off")
    expect(revokes(deputy, "phone"), "the old admin does not finish the member's revocation")
    settle(ben, deputy)
    expect(tree(ben) == tree(deputy) and {"new.txt", "old.txt"} <= tree(ben).keys(), "they do not read each other")
    expect(not ben.do("upgrade", ben.folder)[-1]["upgraded"] and format_on(ben) == earlier, "a member has raised the format")

    install(ana)
    before = len(world.requests)
    ana.do("sync", timeout=120)
    moved = sum(request.size for request in world.requests[before:] if request.method == "PUT")
    expect(moved < 1_000_000, f"the upgrade put {moved} bytes")
    ben.do("sync")
    expect(format_on(ben) == FORMAT, "the admin's `sync` has not raised the format")
    expect(not ana.do("upgrade", ana.folder)[-1]["upgraded"], "`upgrade` found something left to do")

    expect(not saves(deputy, "queued.txt"), "the old admin saves after the upgrade")
    expect(STOPPED in deputy.attempt("sync", timeout=5)[2], "the old program does not say why it has stopped")
    expect(not revokes(deputy, "stolen", 10), "the old admin says `done` after the upgrade")
    install(deputy)
    expect(revokes(deputy, "stolen"), "the revocation is not finished once its admin is upgraded")
    ana.do("check", ana.folder, "--repair")
    expect(not saves(sleeper, "slept.txt"), "an old program that slept through the upgrade saves")

    joiner = old_device(world, old, "joiner")
    ana.start()
    status, _, said = joiner.attempt("join", invite, joiner.folder, timeout=30)
    expect(status != 0 and not tree(joiner), f"an old program's `join` exits {status}: {said}")
    install(joiner, sleeper)
    joiner.do("join", invite, joiner.folder)
    late = old_device(world, old, "late")
    invite = ana.do("invite", ana.folder)[0]["invite"]
    status, _, said = late.attempt("join", invite, late.folder)
    expect(status != 0 and f"format version {FORMAT}" in said, f"an old program's `join` with a new invite exits {status}: {said}")
    install(late)
    late.do("join", invite, late.folder)

    spare = old_device(world, old, "spare")
    (kit := spare.root / "kit").write_text(world.kit)
    expect(spare.attempt("recover", spare.folder, "--kit-file", kit, timeout=8)[0] != 0, "an old program recovers the space")
    install(spare)
    spare.do("recover", spare.folder, "--kit-file", kit, timeout=120)
    settle(sleeper, deputy, ana, ben, joiner, late, spare)
    expect({"queued.txt", "slept.txt", "film.bin"} <= tree(ana).keys(), f"the admin has {sorted(tree(ana))}")
    for device in sleeper, deputy, ben, joiner, late, spare:
        expect(tree(device) == tree(ana), f"{device.name} has {sorted(tree(device))}")
    expect(opened(world, link) == b"first words", "the old link does not open")
    use_program(world.devices["outsider"], old)
    expect(opened(world, link) == b"first words", "the old program does not open the link")
    expect(all(device.attempt("sync", timeout=20)[0] == 77 for device in (phone, stolen)), "a revoked device is not told so")


@bar
def check() -> str:
    releases = (release(2), 2), (last_release(), 2), (need("cranny-0.3.0"), 3), (release(3), 3), (release(4), 4)
    with ExitStack() as worlds, ThreadPoolExecutor() as pool:
        for story in [pool.submit(upgrades, worlds.enter_context(World(3)), old, earlier) for old, earlier in releases]:
            story.result()
    return "four releases work until an admin is updated, stop then, and lose nothing by it"
