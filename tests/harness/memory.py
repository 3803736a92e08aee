"""Looking into a process of the program under test."""

import contextlib


def count_in(pid: int, text: bytes) -> int:
    found = 0
    with open(f"/proc/{pid}/mem", "rb", 0) as memory, open(f"/proc/{pid}/maps") as maps:
        for span, mode, *_ in map(str.split, maps):
            low, high = (int(edge, 16) for edge in span.split("-"))
            if mode.startswith("rw") and high - low < 1 << 31:
                with contextlib.suppress(OSError, OverflowError):
                    memory.seek(low)
                    found += memory.read(high - low).count(text)
    return found
