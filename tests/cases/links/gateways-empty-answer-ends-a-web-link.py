"""A gateway has no route to the store, and says 404 with no body. The holder of a link for a browser is told that it has ended.

Right: that is an outage. CONTROL=1 has the gateway say 502.
"""

from hosted import pair, serve
from rig import CONTROL, NOT_FINISHED, TOKEN, Answer, Rig, bar, expect
from servers import ENV, front


@bar
def check() -> str:
    said: list[Answer] = []
    with Rig() as rig, serve(rig.root / "store") as url, front(url, lambda *_: said[-1] if said else None) as door:
        desk, holder = pair(rig, [door + "/space"], ENV | {"CRANNY_STORE_TOKEN": TOKEN})
        desk.write("story.txt", b"A story.\n")
        desk.do("page", "https://example.org/cranny.html")
        link = desk.field("link", "share", desk.folder / "story.txt", "--web")
        said.append((502 if CONTROL else 404, b""))
        status, _ = holder.attempt("--timeout", "10s", "open", link, rig.root / "copy")
        expect(status == NOT_FINISHED, f"`open` exits {status}: {holder.stderr[:120]!r}")
        return "it is an outage"
