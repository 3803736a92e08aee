"""A WebDAV server refuses to list the space's folder, but lists the folder above it to any depth, which names every object.

Right: `done` waits for the cancellation of such a login. CONTROL=1 refuses every listing, and `done` must then come.
"""

from urllib.parse import SplitResult

from hosted import pair
from rig import CONTROL, Answer, Headers, Rig, bar, expect
from servers import ENV, front, webdav


def rule(method: str, url: SplitResult, headers: Headers) -> Answer | None:
    if "Authorization" not in headers:
        return 401, b""
    return (403, b"") if method == "PROPFIND" and (CONTROL or url.path.startswith("/team/space")) else None


@bar
def check() -> str:
    with Rig() as rig, webdav(rig.root / "dav") as url, front(url, rule) as door:
        desk, _ = pair(rig, [f"webdav+{door}/team/space"], ENV | {"CRANNY_WEBDAV_USER": "ana", "CRANNY_WEBDAV_PASSWORD": "secret"})
        _, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "60s")
        said = {line.get("state") for line in lines}
        expect("cut-off" in said and ("done" in said) == CONTROL, f"`revoke` says {said}: {desk.stderr[-200:]}")
        return f"`revoke` says {said}"
