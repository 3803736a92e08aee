"""A WebDAV server that spoils one upload."""

from collections.abc import Callable
from email.message import Message

from providers import Provider, Reply


class SpoilingDav(Provider):
    """WebDAV in memory. The next put for which `spoils` holds has one bit changed."""

    def __init__(self) -> None:
        super().__init__()
        self.objects: dict[str, bytes] = {}
        self.spoils: Callable[[bytes], bool] | None = None

    def answer(self, method: str, name: str, query: dict[str, str], headers: Message, body: bytes) -> Reply:
        if method == "PUT":
            if self.spoils and self.spoils(body):
                middle = len(body) // 2
                body, self.spoils = body[:middle] + bytes([body[middle] ^ 1]) + body[middle + 1 :], None
            self.objects[name] = body
            return 201, {}, b""
        if method not in ("GET", "DELETE"):
            return 405, {}, b""
        if method == "DELETE":
            return (204 if self.objects.pop(name, None) else 404), {}, b""
        if name not in self.objects:
            return 404, {}, b""
        return 200, {"Content-Type": "application/octet-stream"}, self.objects[name]
