"""Each directory that syncs has a watch of its own: also one that is new, renamed, moved in, made again or no longer ignored."""

import shutil
from pathlib import Path

import rig
from folders import found, put
from rig import present, wait_until
from world import World, forks_of


def watched(pid: int) -> set[int]:
    inodes = set()
    for file in (file for process in [pid, *forks_of(pid)] for file in Path(f"/proc/{process}/fdinfo").iterdir()):
        try:
            lines = file.read_text().splitlines()
        except FileNotFoundError:
            continue
        inodes |= {int(line.split()[2].removeprefix("ino:"), 16) for line in lines if line.startswith("inotify")}
    return inodes


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        top = ana.folder
        put(ana, ".crannyignore", b"build/\n")
        put(ana, "app/build/out/a", b"1")
        (ana.root / "outside/deep").mkdir(parents=True)
        ana.start()

        def expect(*names: str) -> None:
            wanted = {(top / name).stat().st_ino for name in [".", *names]}
            wait_until(lambda: watched(present(ana.daemon).pid) == wanted, 30, f"watches of just {names}")

        expect("app")
        (top / "new/deep/build").mkdir(parents=True)
        expect("app", "new", "new/deep")
        (top / "new").rename(top / "app/moved")
        expect("app", "app/moved", "app/moved/deep")
        rig.after(1)
        (top / "app/moved/deep/deeper").mkdir()
        expect("app", "app/moved", "app/moved/deep", "app/moved/deep/deeper")
        shutil.rmtree(top / "app/moved")
        (ana.root / "outside").rename(top / "app/moved")
        expect("app", "app/moved", "app/moved/deep")
        put(ana, ".crannyignore", b"moved/\n")
        expect("app", "app/build", "app/build/out")
        return "the watches followed"
