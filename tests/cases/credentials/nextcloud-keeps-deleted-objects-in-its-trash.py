"""Nextcloud moves a deleted file to its trash, unless the request has `X-NC-Skip-Trashbin: true`.

Right: nothing that Cranny deletes is in the trash. CONTROL=1 gives the server no trash.
"""

from email.message import Message

from hosted import pair
from providers import Provider, Reply
from rig import CONTROL, Rig, bar, expect
from servers import ENV


class Nextcloud(Provider):
    def __init__(self) -> None:
        super().__init__()
        self.files: dict[str, bytes] = {}
        self.deleted = self.trashed = 0

    def answer(self, method: str, name: str, query: dict[str, str], headers: Message, body: bytes) -> Reply:
        if method == "PUT":
            self.files[name] = body
            return 201, {}, b""
        if name not in self.files:
            return 404, {}, b""
        if method != "DELETE":
            return 200, {"Content-Type": "application/octet-stream"}, self.files[name]
        del self.files[name]
        self.deleted += 1
        self.trashed += not CONTROL and headers["X-NC-Skip-Trashbin"] != "true"
        return 204, {}, b""


@bar
def check() -> str:
    with Rig() as rig, Nextcloud() as cloud:
        desk, _ = pair(rig, [f"webdav+{cloud.endpoint}/remote.php/dav/files/ana/space"], ENV)
        desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "5s")
        expect(cloud.deleted > 0, "set-up: nothing was deleted")
        expect(not cloud.trashed, f"{cloud.trashed} of {cloud.deleted} deleted objects are in the trash")
        return f"{cloud.deleted} objects are gone for good"
