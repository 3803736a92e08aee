"""The only store is full, and a proxy passes on the first MiB of each download as if that were all. A full store can cut a blob just so.

Right: no command says that the film is lost. CONTROL=1 leaves the store room.
"""

from rig import bar
from spoilers import LIMIT, read_a_full_store_through


@bar
def check() -> str:
    return read_a_full_store_through(lambda body: body[:LIMIT])
