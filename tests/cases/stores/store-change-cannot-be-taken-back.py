"""Asking for a store's former state carries the waiting change out, and says the opposite.

`store remove` times out while the home stores refuse puts, and is remembered. The admin thinks better of it, and runs
`store add` for that store. That removes it for good, prints `added`, and exits 0. `store credential` with the former
credential likewise puts the waiting one in use, and says that the store "has that credential already".

Right: asking for the former state takes a waiting change back. CONTROL=1 leaves out the first commands.
"""

import rig
from faults import check_tokens
from folders import found, put
from rig import CONTROL, Word
from world import Device, World


def time_out(ana: Device, url: str, *words: Word) -> None:
    """Runs a command while every other store refuses puts."""
    for store in ana.world.stores:
        if store.url != url:
            store.retry_after = lambda who, method, name, body: method == "PUT"
    if not CONTROL:
        status, _, text = ana.attempt("store", *words, ana.folder, url, timeout=12)
        assert status == rig.NOT_FINISHED and "remembered" in text, text
    for store in ana.world.stores:
        store.retry_after = lambda who, method, name, body: 0


@rig.bar
def check() -> str:
    with World(5) as world:
        tokens, wrong = check_tokens(world), []
        ana = found(world, "ana", world.stores)
        put(ana, "story.txt", b"a story")
        ana.do("sync")
        first, second = (line["url"] for line in ana.do("store", "list") if line["role"] == "content")

        time_out(ana, first, "remove")
        said = ana.do("store", "add", ana.folder, first)[-1]["state"]
        ana.do("sync")
        if next(line["role"] for line in ana.do("store", "list") if line["url"] == first) == "removed":
            wrong.append(f"`store add` says {said}, and the store is removed")

        accepted = tokens[second.rpartition("/")[2]]
        accepted.add("mistaken-token")
        ana.env["CRANNY_STORE_TOKEN"] = "mistaken-token"
        time_out(ana, second, "credential")
        ana.env["CRANNY_STORE_TOKEN"] = rig.TOKEN
        ana.do("store", "credential", ana.folder, second)
        accepted.remove("mistaken-token")
        if ana.attempt("store", "check", ana.folder, timeout=20)[0]:
            wrong.append("`store credential` exits 0, and the other credential is in use")
        rig.expect(not wrong, "; ".join(wrong))
        return "both are taken back"
