"""`fsx` reads, writes, maps and truncates a file in a mount while it is being saved. Random changes of a tree end as on a plain disk."""

import os
import random
import subprocess
from pathlib import Path

import rig
from mounts import agree, error_of, mounted, need_fuse, restart, shown
from rig import expect
from world import World


def change(top: Path, seed: int) -> int | None:
    dice = random.Random(seed)
    one, other = (top.joinpath(*dice.choices("abc", k=dice.randint(1, 3))) for _ in range(2))
    data = dice.randbytes(dice.choice([0, 9, 70_000]))

    def edit() -> None:
        with open(one, "r+b") as file:
            os.pwrite(file.fileno(), data, dice.randrange(200_000))

    acts = [one.mkdir, one.mkdir, one.rmdir, one.unlink, edit, lambda: one.write_bytes(data), lambda: os.truncate(one, len(data) // 2)]
    return error_of(lambda: dice.choice([*acts, *[lambda: one.rename(other)] * 3])())  # type: ignore[operator]


@rig.bar
def check() -> str:
    need_fuse()
    fsx = rig.need("fsx")
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            (plain := world.root / "plain").mkdir()
            for top in plain, place:
                with subprocess.Popen([fsx, "-N", "10000", "-S", "7", "-P", world.root, top / "fsx"]) as exerciser:
                    while exerciser.poll() is None:
                        ben.attempt("sync")
                expect(exerciser.returncode == 0, "fsx fails")
            for seed in range(3000):
                expect(change(place, seed) == change(plain, seed), f"change {seed} ends otherwise than on a plain disk")
                if seed % 100 == 49:
                    # Changes go on while this saves the earlier ones.
                    saving = ben.command("deletions", ben.folder, "--confirm")
                if seed % 100 == 99:
                    ben.finish(saving)
                    if seed % 500 == 99:
                        restart(ben, place)
                    ours, wanted = shown(place), shown(plain)
                    expect(ours == wanted, f"after change {seed}: {[it for it in ours | wanted if ours.get(it, 0) != wanted.get(it, 0)]}")
                rig.after(0.002)
            ben.do("deletions", ben.folder, "--confirm")
            expect(agree(ben, place, ana) == shown(plain), "the colleague has something else")
            return "10,000 operations of fsx and 3,000 changes"
