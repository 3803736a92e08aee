"""Ben runs `unshare` beside `run` in an outage, and is told that the request is kept, and that `sync` finishes it. Before he next syncs, an
admin makes him read-only. Both then sync, with the store up.

Right: the link ends, or Ben is told that it will not. His `sync` exits 0, his `status` says "being ended" for ever,
no admin hears of the request, and the link goes on opening. With CONTROL=1 he stays a writer.
"""

import subprocess

from rig import CONTROL, NOT_FINISHED, Answer, Headers, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as world:
        ana = world.found("ana")
        ben, outsider = world.join(ana, "ben"), world.device("outsider", False)
        ben.write("names.txt", b"the source's name\n")
        link = ben.field("link", "share", ben.folder / "names.txt")
        ben.start()
        ben.do("sync")
        answer = world.store.answer

        def failing(who: str, method: str, name: str, headers: Headers, body: bytes) -> Answer:
            """Serves only what the store has. Ben's space thus stays open, which it must be to keep the request."""
            return answer(who, method, name, headers, body) if method == "GET" and name in world.store.objects() else (503, b"")

        world.store.answer = failing  # type: ignore[method-assign]
        status, _ = ben.attempt("unshare", ben.folder / "names.txt", "--timeout", "10s")
        assert status == NOT_FINISHED and "request is kept" in ben.stderr, ben.stderr
        ben.stop()
        world.store.answer = answer  # type: ignore[method-assign]
        if not CONTROL:
            ana.do("role", ana.folder, "ben", "read-only")
        if any([device.attempt("sync", "--timeout", "40s")[0] for device in (ben, ana) * 2]):
            return "`sync` says that something is wrong"
        if outsider.attempt("open", link, outsider.folder / "opened")[0] != 0:
            return "the link has ended"
        said = subprocess.run([word for word in ben.argv("status") if word != "--json"], env=ben.env, capture_output=True, text=True).stdout
        expect(
            "(being ended; it may still open)" not in said, 'every `sync` exits 0, `status` says "being ended", and the link still opens'
        )
        return "`status` does not say that it is being ended"
