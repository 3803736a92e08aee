"""Ana, a writer, shares a file while the admin's device is off. A gateway gives up on the first try of the link's two puts with a 504,
and the second tries work. She ends the link, and `unshare` says `done`. Then the store carries out the first tries.

The device that keeps the link should delete it when it next runs. Hers does not. The link opens after her `sync`
and after more than a minute of `cranny run`. She runs `unshare` again, which exits 0, and the link still opens.
Right: the link no longer opens once its keeper has run, and `unshare` never exits 0 while it does.
CONTROL=1 drops the puts that got the 504.
"""

import subprocess
import time

from rig import CONTROL, Answer, Headers, Rig, Short, after, bar

TEXT = b"The source is the mayor's driver.\n"


def check() -> str:
    with Rig() as rig:
        ana, reader = rig.join(rig.found("desk"), "ana"), rig.device("reader", init=False)
        ana.write("story.txt", TEXT)
        ana.do("sync")
        held: dict[str, tuple[Headers, bytes]] = {}
        answer = rig.store.answer

        def gateway(who: str, method: str, name: str, headers: Headers, body: bytes) -> Answer:
            if method == "PUT" and name not in held:
                held[name] = headers, body
                return 504, b""
            return answer(who, method, name, headers, body)

        def opens() -> bool:
            target = reader.folder / "story.txt"
            target.unlink(missing_ok=True)
            subprocess.run(reader.argv("open", link, target), env=reader.env, capture_output=True, timeout=60)
            return target.exists() and target.read_bytes() == TEXT

        rig.store.answer = gateway
        link = ana.field("link", "share", ana.folder / "story.txt")
        rig.store.answer = answer
        assert opens(), "the link does not open at first"
        of_link = {one.name for one in rig.store.log if one.who == "reader" and one.status == 200}
        assert of_link <= held.keys(), "the link's puts have not failed"

        status, _ = ana.attempt("unshare", ana.folder / "story.txt", "--timeout", "30s")
        assert status in (0, 75), ana.stderr
        for name in [] if CONTROL else of_link:
            answer("ana", "PUT", name, *held[name])

        ana.do("sync")
        ana.start()
        until = time.monotonic() + 80  # well over the minute after which an open link is read back
        while opens():
            if time.monotonic() > until:
                again, lines = ana.attempt("unshare", ana.folder / "story.txt")
                told = f"A second `unshare` exits {again} with {lines}, and it {'still opens' if opens() else 'then ends'}"
                raise Short(f"the link opens 80 s after `done`, though its keeper has synced and run. {told}")
            after(2)
        return "the link does not open"


bar(check)
