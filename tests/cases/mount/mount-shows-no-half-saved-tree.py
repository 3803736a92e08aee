"""While a mount's changes are on their way or held, a removed folder stays gone, and a file that has taken its name stays a file."""

import os
import shutil
from pathlib import Path

import rig
from folders import put
from mounts import agree, mounted, need_fuse, shown
from rig import expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        for path in "gone/a/b", "moved/film", "file", "a/x", "b/y", *(f"many/{number}" for number in range(30)):
            put(ana, path, path.encode())
        ana.do("sync")
        with mounted(world, ana) as (ben, place):
            shutil.copytree(place, plain := world.root / "plain")
            world.median = 0.03

            def move(top: Path) -> None:
                shutil.rmtree(top / "gone")
                (top / "moved/film").write_bytes(bytes(2 << 20))
                (top / "file").unlink()
                (top / "moved").rename(top / "file")
                (top / "a/x").rename(top / "x").write_bytes(bytes(2 << 20))
                (top / "b/y").rename(top / "y")
                for file, folder in "xb", "ya":
                    (top / folder).rmdir()
                    (top / file).rename(top / folder)

            def replace_many(top: Path) -> None:
                shutil.rmtree(top / "many")
                (top / "many").write_text("a file")

            for change in move, replace_many:
                change(place)
                change(plain)
                syncing = ben.command("sync")
                while syncing.poll() is None:
                    names = sorted((it.name, it.is_dir()) for it in os.scandir(place))
                    expect(names == sorted((it.name, it.is_dir()) for it in os.scandir(plain)), f"during the save the top shows {names}")
                expect(ben.finish(syncing)[0] == (0 if change is move else 75), f"`sync` misjudges {change.__name__}")
            ben.do("deletions", ben.folder, "--confirm")
            expect(agree(ben, place, ana) == shown(plain), "the colleague has something else")
            return "2 changes of the tree"
