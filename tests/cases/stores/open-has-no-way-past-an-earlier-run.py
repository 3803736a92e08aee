"""`open` refuses beside a `cranny run` of 0.3.0, which cannot say which proxy it uses, and offers no way but to stop that.

Right: it names the cause, sends nothing around that proxy unasked, and goes ahead once its user has chosen.
"""

from rig import Rig, bar, expect, need, wait_until


@bar
def check() -> str:
    with Rig() as rig:
        source, copy = rig.found("source"), rig.root / "copy"
        source.write("story.txt", b"A story.\n")
        source.do("sync")
        link = source.field("link", "share", source.folder / "story.txt")
        present, rig.cranny = rig.cranny, need("cranny-0.3.0")
        user = rig.device("user")
        user.start()
        rig.cranny = present
        wait_until((user.home / "socket").exists, 30, "set-up: `run`")
        del user.env["http_proxy"]
        status, _ = user.attempt("open", link, copy)
        expect(all(request.who != "direct" for request in rig.store.log), "`open` went around the proxy")
        expect(status == 1 and "no_proxy" in user.stderr, f"`open` exits {status}: {user.stderr!r}")
        user.env["no_proxy"] = "*"
        user.do("open", link, copy)
        expect(copy.read_bytes() == b"A story.\n", "the copy differs")
        return "`open` goes ahead once its user has chosen"
