"""A store is another maker's plain server, whose "not found" is a bare 404. So is that of the gateway before it, which loses its route
just after a link's head has been fetched.

Right: `open` reports an outage, and not that the content is lost. CONTROL=1 has the gateway say 502.
"""

from rig import CONTROL, NOT_FINISHED, Answer, Headers, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        rig.store.is_marked = False
        desk, reader = rig.found("desk"), rig.device("reader", init=False)
        desk.write("story.txt", b"A story.\n")
        link = desk.field("link", "share", desk.folder / "story.txt")
        answer, is_lost = rig.store.answer, False

        def gateway(who: str, method: str, name: str, headers: Headers, body: bytes) -> Answer:
            nonlocal is_lost
            if is_lost:
                return (502 if CONTROL else 404), b""
            reply = answer(who, method, name, headers, body)
            is_lost = reply[0] == 200
            return reply

        vars(rig.store)["answer"] = gateway
        status, _ = reader.attempt("open", link, reader.folder / "copy", "--timeout", "20s")
        expect(status == NOT_FINISHED, f"`open` exits {status}: {reader.stderr[:120]!r}")
        return "it is an outage"
