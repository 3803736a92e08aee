"""`store add` takes a second name for one of the space's stores if that has just been wiped. One disk then holds two homes.

A server gets a new disk, and the admin adds it under another of its host names. `store add` knows a twin only by the space's
marker, which the new disk lacks; it does not put an object under one name and ask for it under the other, as `create` does.
While the other server is out, a write is called saved with one copy. Then that disk is lost, and the file with it.

Right: "One place cannot be two stores, so a second name for it is refused" (docs/guide/stores.md). CONTROL=1 has the admin sync
first, which refills the store.
"""

import contextlib
import shutil

from hosted import pair, serve
from rig import CONTROL, TOKEN, Rig, bar, expect
from servers import ENV, front


@bar
def check() -> str:
    with Rig() as rig, contextlib.ExitStack() as stack:
        is_out: list[bool] = []
        first, second = (stack.enter_context(serve(rig.root / name)) for name in "ab")
        second = stack.enter_context(front(second, lambda *_: (502, b"") if is_out else None))
        desk, laptop = pair(rig, [f"{first}/space", f"{second}/space"], ENV | {"CRANNY_STORE_TOKEN": TOKEN})
        shutil.rmtree(rig.root / "a/space")
        if CONTROL:
            desk.do("sync")
        twin = first.replace("127.0.0.1", "localhost") + "/space"
        if desk.attempt("store", "add", desk.folder, twin, "--staleness", "0s")[0] != 0:
            expect("one of the space's stores" in desk.stderr or "same place" in desk.stderr, f"set-up: {desk.stderr}")
            return "`store add` refuses the twin"
        rig.settle(desk, laptop)
        is_out.append(True)
        desk.write("leads.txt", b"leads")
        desk.do("sync")
        is_out.clear()
        shutil.rmtree(rig.root / "a/space")
        status, _ = laptop.attempt("sync", "--timeout", "30s")
        expect(laptop.tree() == {"leads.txt": b"leads"}, f"after one disk is lost, `sync` exits {status}: {laptop.stderr.strip()!r}")
        return "the file arrives"
