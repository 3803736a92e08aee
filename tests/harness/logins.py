"""A WebDAV server whose users come and go, and may or may not list."""

import contextlib
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

from hosted import nginx
from rig import Device, Rig
from servers import ENV

DAV = """root data; auth_basic store; auth_basic_user_file users; dav_methods PUT DELETE MKCOL; autoindex on;
    location ~ /$ { set $it $request_method; if (!-f $document_root/lists/$remote_user) { set $it no$it; }
        if ($it = noGET) { return 403; } }"""


class Dav:
    def __init__(self, root: Path, address: str) -> None:
        self.root, self.address = root, address
        (root / "data/lists").mkdir()

    def url(self, path: str = "space") -> str:
        return f"webdav+{self.address}/{path}"

    def accept(self, *users: str) -> None:
        """Every other login is cancelled."""
        (self.root / "users").write_text("".join(f"{user}:{{PLAIN}}{user}-password\n" for user in users))

    def let_list(self, *users: str) -> None:
        for user in users:
            (self.root / "data/lists" / user).touch()

    def listed(self, user: str, path: str = "space") -> int:
        """How many objects a login can name."""
        argv = ["curl", "-sf", "-u", f"{user}:{user}-password", f"{self.address}/{path}/"]
        return len(set(re.findall(rb"[0-9a-f]{40}", subprocess.run(argv, env=ENV, capture_output=True).stdout)))


@contextlib.contextmanager
def dav(rig: Rig, *users: str) -> Iterator[Dav]:
    with nginx(rig.root / "nginx", DAV) as address:
        server = Dav(rig.root / "nginx", address)
        server.accept(*users)
        yield server


def login(user: str) -> dict[str, str]:
    return ENV | {"CRANNY_WEBDAV_USER": user, "CRANNY_WEBDAV_PASSWORD": f"{user}-password"}


def is_done(revoker: Device, patience: str, trusts_logins: bool = True) -> bool:
    """Revokes the laptop. A user who `trusts_logins` says that those which were harmless at their last trial still are."""
    _, lines = revoker.attempt("revoke", "laptop", "--since", "now", "--timeout", patience)
    if trusts_logins and "may have come to list since" in revoker.stderr:
        revoker.do("devices", "--checked")
        return is_done(revoker, patience, trusts_logins=False)
    return "done" in {line.get("state") for line in lines}
