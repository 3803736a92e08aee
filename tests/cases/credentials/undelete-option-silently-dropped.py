"""`?undelete=yes` on a store that the space already has is confirmed and thrown away, so `cut off` and `done` are false.

`create` ends with: "If the server keeps a trash that this login can open, add ?undelete=yes to its URL". This
server does. The admin runs `cranny store add FOLDER 'URL?undelete=yes'`, the only command that describes a store by URL. It
exits 0 and says that exactly this URL is part of the space. Nothing was changed. A later revocation is `done` without
waiting for the password, with which everything that was deleted can be read from the trash. (`rate=N` is lost in the same way.)

Right: the option is recorded, or the command fails. CONTROL=1 gives the option to `create` instead.
"""

import contextlib
import os
import shutil
from urllib.parse import SplitResult

from hosted import nginx, pair
from rig import (
    CONTROL,
    Rig,
    bar,
    expect,
)
from servers import ENV, front

DAV = "root data; dav_methods PUT DELETE; create_full_put_path on;"


@bar
def check() -> str:
    with Rig() as rig, nginx(rig.root / "nginx", DAV) as server:
        data = rig.root / "nginx/data"
        (data / "trash").mkdir()

        def keep_in_trash(method: str, url: SplitResult, _: object) -> None:
            if method == "DELETE":
                with contextlib.suppress(FileNotFoundError):
                    shutil.copy(data / url.path.lstrip("/"), data / "trash")

        with front(server, keep_in_trash) as door:
            url = f"webdav+{door}/space"
            desk, laptop = pair(
                rig, [url + "?undelete=yes" * CONTROL], ENV | {"CRANNY_WEBDAV_USER": "ana", "CRANNY_WEBDAV_PASSWORD": "password"}
            )
            desk.write("leads.txt", b"leads")
            rig.settle(desk, laptop)
            status, lines = desk.attempt("store", "add", desk.folder, url + "?undelete=yes")
            if status != 0:
                return "the command says that it did not take the option"
            print("`store add` says", lines[-1])
            _, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "25s")
            claims = [line["state"] for line in lines if line.get("state") in ("cut-off", "done")]
            listed = desk.do("store", "list")[0]
            expect(
                not claims,
                f"`revoke` says {claims} with {len(os.listdir(data / 'trash'))} objects in the trash; `store list` has can_undelete={listed['can_undelete']}",
            )
            return "`cut off` waits for the password"
