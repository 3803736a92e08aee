"""A space of format 2 serves both programs until an admin runs `upgrade`. That moves nothing, and older programs then queue their writes."""

import os

from folders import opened, put, settle, tree, use_program
from releases import STOPPED, format_on, install, last_release, old_device, old_space, saves
from rig import bar, expect, release
from world import Device, World


def revokes(admin: Device, name: str, timeout: float = 60) -> bool:
    return "done" in [line.get("state") for line in admin.attempt("revoke", name, "--since", "now", timeout=timeout)[1]]


def upgrades(old: str) -> None:
    with World(3) as world:
        ana, deputy, ben, sleeper, *lost = old_space(world, old, "ana", "deputy", "ben", "sleeper", "first", "second", "third")
        put(ana, "film.bin", os.urandom(3_000_000))
        ana.do("role", ana.folder, "deputy", "admin")
        settle(ana, deputy, ben)
        link = ana.do("share", ana.folder / "draft.txt")[0]["link"]
        invite = ana.do("invite", ana.folder)[0]["invite"]

        install(ana, ben)
        expect(revokes(ana, "first") and revokes(deputy, "second"), "the two programs do not both revoke before the upgrade")
        expect(saves(ben, "new.txt", 60) and saves(deputy, "old.txt", 60), "they do not both save before the upgrade")
        settle(ana, deputy)
        expect(tree(ana) == tree(deputy) and {"new.txt", "old.txt"} <= tree(ana).keys(), "they do not read each other")
        expect(format_on(ana) == 2, "the space was upgraded unasked")
        status, _, refusal = ben.attempt("upgrade", ben.folder)
        expect(status == 1 and "admin" in refusal, f"a writer's `upgrade` exits {status}: {refusal}")

        before = len(world.requests)
        expect(ana.do("upgrade", ana.folder)[-1]["upgraded"], "`upgrade` did nothing")
        moved = sum(request.size for request in world.requests[before:] if request.method == "PUT")
        expect(moved < 1_000_000, f"the upgrade put {moved} bytes")
        expect(not ana.do("upgrade", ana.folder)[-1]["upgraded"] and format_on(ben) == 3, "the upgrade did not hold")

        expect(not saves(deputy, "queued.txt"), "the old admin saves after the upgrade")
        expect(STOPPED in deputy.attempt("sync", timeout=5)[2], "the old program does not say why it has stopped")
        expect(not revokes(deputy, "third", 10), "the old admin says `done` after the upgrade")
        install(deputy)
        expect(revokes(deputy, "third"), "the revocation is not finished once its admin is upgraded")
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
        expect(status != 0 and "format version 3" in said, f"an old program's `join` with a new invite exits {status}: {said}")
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
        expect(all(device.attempt("sync", timeout=20)[0] == 77 for device in lost), "a revoked device is not told so")


@bar
def check() -> str:
    for old in last_release(), release(2):
        upgrades(old)
    return "both releases of format 2 work until the upgrade, and lose nothing by it"
