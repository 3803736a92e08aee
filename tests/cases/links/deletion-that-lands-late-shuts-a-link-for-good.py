"""Ana shares a file with `--follow` and leaves `cranny run` going. She edits it, and her device deletes the link's earlier copy.

A gateway gives up on that deletion with a 504, and the second try works. She edits again, and the new copy gets the same name.
Then the store carries out the first try.
Right: the link opens again by itself, and shows the last save.
CONTROL=1 drops the deletion that got the 504.
"""

import subprocess
import time

from rig import CONTROL, Answer, Headers, Rig, Short, after, bar, wait_until


def check() -> str:
    with Rig() as rig:
        ana, reader = rig.found("ana"), rig.device("reader", init=False)
        ana.write("story.txt", b"first text\n")
        ana.start()
        link = ana.field("link", "share", ana.folder / "story.txt", "--follow")

        def shown() -> bytes | None:
            target = reader.folder / "story.txt"
            target.unlink(missing_ok=True)
            done = subprocess.run(reader.argv("open", link, target), env=reader.env, capture_output=True, text=True, timeout=60)
            said[:] = [done.stderr.strip()]
            return None if done.returncode else target.read_bytes()

        said: list[str] = []
        assert shown() == b"first text\n", "the link does not open at first"
        of_link = {one.name for one in rig.store.log if one.who == "reader" and one.status == 200}
        held: list[tuple[str, Headers]] = []
        answer = rig.store.answer

        def gateway(who: str, method: str, name: str, headers: Headers, body: bytes) -> Answer:
            if method == "DELETE" and name in of_link and not held:
                held.append((name, headers))
                return 504, b""
            return answer(who, method, name, headers, body)

        rig.store.answer = gateway
        ana.write("story.txt", b"second text\n")
        wait_until(lambda: held and held[0][0] not in rig.store.objects(), 60, "the deletion of the earlier copy")
        wait_until(lambda: after(0.5) and shown() == b"second text\n", 60, "the second text")
        ana.write("story.txt", b"third text\n")
        wait_until(lambda: after(0.5) and shown() == b"third text\n", 60, "the third text")
        ana.do("sync")
        if not CONTROL:
            answer("ana", "DELETE", *held[0], b"")

        until = time.monotonic() + 180  # well over the minute after which a failed put is looked into
        while time.monotonic() < until:
            if shown() == b"third text\n":
                return "the link shows the last save"
            after(5)
        line = ana.do("status")[0]
        raise Short(f"the link has not opened for 180 s: {said[0]!r}; `status` is {line['state']}, with the warnings {line['warnings']}")


bar(check)
