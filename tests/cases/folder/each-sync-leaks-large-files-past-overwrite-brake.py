"""With files of over 4 MB, every `sync` lets more ransomed files past the brake that holds them.

Ransomware turns the start of 48 large files into noise, in place. `sync` exits 75 and holds most. But
such files are judged a few at a time, and each new process counts from nothing, so every further `sync`
(from cron, or because exit 75 says to try again) publishes up to 20 more, within the same minute.
Right: no more than 20 ever go without `cranny deletions --confirm`.
CONTROL=1 uses files of 1 MB.
"""

import os

import rig

LINES = 50_000 if os.environ.get("CONTROL") == "1" else 210_000


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        paths, noise = [f"ledger-{number:02}.csv" for number in range(48)], os.urandom(4096)
        for number, path in enumerate(paths):
            ana.write(path, b"%02d,the harbour,closed\n" % number * LINES)
        world.settle(ana, ben)
        for path in paths:
            with open(ana.folder / path, "r+b") as file:
                file.write(noise)

        spoiled = []
        for _ in range(5):
            ana.attempt("sync")
            ben.attempt("sync")
            spoiled.append(sum(data.startswith(noise) for data in ben.tree().values()))
        figure = f"of ben's {len(paths)} files, these many are noise after each sync: {spoiled}"
        rig.expect(spoiled[-1] <= 20, figure)
        return figure


rig.bar(check)
