"""A link's store begins to keep what is deleted, for every credential. `unshare` waits, and says what to do. The admin does that.

Right: `unshare` says `done` once the link's credential is cancelled, and not before. CONTROL=1 leaves the store as it was.
"""

import rig
from rig import CONTROL, TOKEN, Answer, Headers, Rig, expect


@rig.bar
def check() -> str:
    with Rig() as site:
        plain, tokens, undeletes = site.store.answer, {TOKEN, "next-token"}, False

        def answer(who: str, method: str, name: str, headers: Headers, body: bytes) -> Answer:
            if headers.get("Authorization", "").removeprefix("Bearer ") not in tokens:
                return 401, b""
            return (204, b"") if method == "POST" and undeletes else plain(who, method, name, {"Authorization": f"Bearer {TOKEN}"}, body)

        def unshare() -> int:
            return desk.attempt("unshare", desk.folder / "story.txt", "--timeout", "20s")[0]

        site.store.answer = answer
        desk = site.found("desk")
        desk.write("story.txt", b"sent to the wrong person")
        desk.do("share", desk.folder / "story.txt")
        if not CONTROL:
            undeletes = True
            expect(unshare() and "store credential" in desk.stderr, f"`unshare` names no step: {desk.stderr}")
            desk.write("other.txt", b"work goes on")
            desk.do("sync", "--timeout", "40s")
            desk.env["CRANNY_STORE_TOKEN"] = "next-token"
            desk.do("--yes", "store", "credential", desk.folder, site.store.url, "--timeout", "60s")
            expect(unshare(), "`done`, while the link's credential still works")
            tokens.remove(TOKEN)
        expect(unshare() == 0, f"`unshare` goes on waiting: {desk.stderr}")
        return "`done` follows the cancellation"
