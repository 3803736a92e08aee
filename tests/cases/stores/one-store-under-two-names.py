"""One store under two host names counts as two home stores. Losing that one disk loses a saved file, and locks every device out.

`create` is given `http://127.0.0.1:P/space`, `http://localhost:P/space` and a second server. It refuses a store that
"is named twice", but only by the URL's text; the probe never notices that what it puts on one shows on the other.
While the second server is out, a write is called saved with one copy. Then the first server loses its disk.

Right: `create` refuses the twin, or else the loss of one store costs nothing saved. CONTROL=1 uses three servers.
"""

import contextlib
import shutil

from hosted import pair, serve
from rig import CONTROL, TOKEN, Rig, Short, bar, expect
from servers import ENV, front


@bar
def check() -> str:
    with Rig() as rig, contextlib.ExitStack() as stack:
        is_out: list[bool] = []
        first, second, third = (stack.enter_context(serve(rig.root / name)) for name in "abc")
        third = stack.enter_context(front(third, lambda *_: (502, b"") if is_out else None))
        urls = [first, second if CONTROL else first.replace("127.0.0.1", "localhost"), third]
        try:
            desk, laptop = pair(rig, [url + "/space" for url in urls], ENV | {"CRANNY_STORE_TOKEN": TOKEN})
        except Short as short:
            expect("`create`" in str(short) and not CONTROL, str(short))
            return "`create` refuses the twin"
        is_out.append(True)
        desk.write("leads.txt", b"leads")
        desk.do("sync")
        is_out.clear()
        shutil.rmtree(rig.root / "a/space")
        status, _ = laptop.attempt("sync", "--timeout", "40s")
        expect(laptop.tree() == {"leads.txt": b"leads"}, f"after one disk is lost, `sync` exits {status}: {laptop.stderr.strip()!r}")
        return "the file arrives"
