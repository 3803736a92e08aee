"""An editor holds a traveller's card with check-ins. He holds it again with another period, which prints new words.
She goes on with the words that she has learnt. Each `check-in` says "Checked in" and exits 0, and his `run` cuts her off.

Right: the earlier words still count, or `check-in` says that nobody waits for them, or the second `card hold` refuses.
With CONTROL=1 she types the new words.
"""

import time

from rig import CONTROL, REVOKED, Rig, bar, expect

PERIOD = 12


@bar
def check() -> str:
    with Rig() as world:
        laptop, editor = world.found("laptop"), world.device("editor")
        card = laptop.field("card", "card", "new")
        words = editor.field("words", "card", "hold", card, "--check-in", "1h")
        editor.start()
        status, lines = editor.attempt("card", "hold", card, "--check-in", f"{PERIOD}s")
        if status != 0:
            return "the second `card hold` refuses"
        laptop.env["CRANNY_CHECK_IN_WORDS"] = next(line["words"] for line in lines if "words" in line) if CONTROL else words
        accepted, end = 0, time.monotonic() + 8 * PERIOD
        while time.monotonic() < end and laptop.attempt("check-in")[0] == 0:
            accepted += 1
            time.sleep(1)
        if not accepted:
            return "`check-in` says that she is not checked in"
        time.sleep(2)
        expect(laptop.attempt("sync")[0] != REVOKED, f"she is cut off, after {accepted} check-ins that exited 0, about a second apart")
        return f"{accepted} check-ins count"
