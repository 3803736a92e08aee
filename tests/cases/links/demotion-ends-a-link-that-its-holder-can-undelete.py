"""A link that a demotion ends is called ended on a bucket that has begun to keep versions, and `unshare` then says Done.

Its holder asks for the earlier version with the key in the link, and reads the file. `is_end_final` leaves every link that nobody asked
to end to "a revocation", and a demotion has none.

Right: the copy is purged, or the end stays pending, as for `unshare`. CONTROL=1: no demotion, so `unshare` ends the link.
"""

from urllib.parse import SplitResult

from hosted import ask
from rig import CONTROL, Answer, Headers, Rig, bar, expect
from servers import ENV, KEY, SECRET, front, minio, s3_url

DENIED = 403, b"<Error><Code>AccessDenied</Code></Error>"
VERSIONING = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"


@bar
def check() -> str:
    with Rig() as rig, minio(rig.root) as (endpoint, _):
        keeps_versions: list[bool] = []

        def policy(_: str, url: SplitResult, __: Headers) -> Answer | None:
            """The key cannot list. Until versioning is on, there are no versions to ask for."""
            return DENIED if url.path.rstrip("/") == "/bar" or ("versionId" in url.query and not keeps_versions) else None

        with front(endpoint, policy) as narrow:
            ana, ben, holder = rig.device("ana"), rig.device("ben"), rig.device("holder", init=False)
            ana.env, ben.env, holder.env = dict(ENV), dict(ENV), dict(ENV)
            ana.do("create", ana.folder, "--store", s3_url(narrow), "--staleness", "0s")
            invite = ana.field("invite", "invite", ana.folder, "--admin")
            ana.start()
            ben.do("join", invite, ben.folder)
            ana.stop()
            ana.write("story.txt", b"The source is Ms Rao.\n")
            link = ana.field("link", "share", ana.folder / "story.txt")
            expect(ask(endpoint, (KEY, SECRET), "PUT", "/bar?versioning=", VERSIONING)[0] == 200, "setting up: versioning")
            keeps_versions.append(True)
            if not CONTROL:
                ana.attempt("--timeout", "30s", "role", ana.folder, "ben", "writer")
            status, lines = ana.attempt("--timeout", "20s", "unshare", ana.folder / "story.txt")
            with front(narrow, lambda _, url, __: ask(narrow, (KEY, SECRET), "GET", url.path + "?versionId=null")) as proxy:
                holder.env["http_proxy"] = proxy
                holder.attempt("--timeout", "15s", "open", link, holder.folder / "story.txt")
            figure = f"`unshare` exits {status} with {lines}; the holder then reads {holder.tree()}"
            expect(status or not holder.tree(), figure)
            return figure
