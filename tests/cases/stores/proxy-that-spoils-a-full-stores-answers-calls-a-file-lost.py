"""The only store is full, and a proxy replaces each large download with a line of text, or changes one byte of it.

Right: no command says that the film is lost. CONTROL=1 leaves the store room.
"""

from rig import bar
from spoilers import read_a_full_store_through


@bar
def check() -> str:
    return read_a_full_store_through(lambda _: b"Large downloads are blocked here.\n", lambda body: body[:-1] + bytes([body[-1] ^ 1]))
