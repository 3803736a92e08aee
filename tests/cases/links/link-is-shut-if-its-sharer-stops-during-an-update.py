"""A laptop saves a file that it has shared with `--follow`, loses its connection just as it puts the link's head, and is closed.

Right: the link gives the earlier text or the new one. CONTROL=1 keeps the connection.
"""

from rig import CONTROL, Answer, Headers, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        laptop, reader = rig.found("laptop"), rig.device("reader", init=False)
        laptop.write("note.txt", b"first")
        link = laptop.field("link", "share", laptop.folder / "note.txt", "--follow")
        reader.do("open", link, reader.folder / "before")
        head = next(it.name for it in rig.store.log if it.who == "reader" and it.status == 200)
        answer, is_cut = rig.store.answer, False

        def cut(who: str, method: str, name: str, headers: Headers, body: bytes) -> Answer:
            nonlocal is_cut
            is_cut = is_cut or ((method, name) == ("PUT", head) and not CONTROL)
            return (503, b"") if is_cut and who == "laptop" else answer(who, method, name, headers, body)

        vars(rig.store)["answer"] = cut
        laptop.write("note.txt", b"second")
        laptop.attempt("sync")
        status, _ = reader.attempt("open", link, reader.folder / "after")
        expect(reader.tree().get("after") in (b"first", b"second"), f"`open` exits {status}: {reader.stderr[:80]!r}")
        return "the link still opens"
