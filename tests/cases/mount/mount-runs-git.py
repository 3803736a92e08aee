"""Git works in a mount, in turns with a colleague's folder. What she saves cannot make it run a program."""

import errno
import os
import subprocess
from pathlib import Path

import rig
from folders import put
from mounts import agree, error_of, mounted, need_fuse
from rig import expect
from world import World


def git(top: Path, *args: str) -> str:
    settings = ["-c", "user.name=A", "-c", "user.email=a@example.org", "-c", "gc.autoDetach=false"]
    done = subprocess.run([rig.need("git"), *settings, "-C", top, *args], capture_output=True, text=True)
    expect(done.returncode == 0, f"git {args[0]} in {top.name}: {done.stderr[-200:]}")
    return done.stdout


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            ours, theirs = place / "site", ana.folder / "site"
            git(place, "init", "-b", "main", "site")
            for branch in "one", "two":
                git(ours, "checkout", "-b", branch)
                for number in range(15):
                    (ours / f"{branch}/{number % 4}").mkdir(parents=True, exist_ok=True)
                    (ours / f"{branch}/{number % 4}/{number}.txt").write_bytes(os.urandom(number * 9000))
                (ours / branch / "0/0.txt").chmod(0o755)
                git(ours, "add", ".")
                git(ours, "commit", "-m", branch)
                agree(ben, place, ana)
            for command in "checkout one", "merge --no-ff -m merge two", "gc --prune=now":
                git(ours, *command.split())
            agree(ben, place, ana)
            git(theirs, "fsck", "--strict")
            put(ana, "site/one/1/1.txt", b"Ana's")
            git(theirs, "commit", "-am", "three")
            agree(ben, place, ana)
            git(ours, "fsck", "--strict")
            expect(not git(ours, "status", "--short") and len(git(ours, "log", "--oneline").splitlines()) == 4, "a commit is lost")

            git(ours, "config", "core.pager", "less")
            ben.do("sync")
            expect(git(ours, "config", "core.pager") == "less\n", "ben's own setting is refused")
            for path, text in {"config": b"[core]\n\tfsmonitor = false; id\n", "hooks/post-checkout": b"#!/bin/sh\n"}.items():
                put(ana, f"trap/.git/{path}", text)
                (ana.folder / "trap/.git" / path).chmod(0o755)
            for device in ana, ben:
                device.attempt("sync")
            expect(not (place / "trap/.git/hooks/post-checkout").stat().st_mode & 0o111, "a colleague's hook can run")
            (place / "trap").rename(place / "moved")
            ben.do("sync")
            expect(error_of((place / "moved/.git/config").read_bytes) == errno.EACCES, "a colleague's command reaches Git")
            expect(ben.attempt("get", place / "moved/.git/config")[0] == 1, "the first `get` gives no warning")
            ben.do("get", place / "moved/.git/config")
            expect(b"fsmonitor" in (place / "moved/.git/config").read_bytes(), "`get` does not accept the settings")
            return "4 commits"
