"""A store has a trash, as its `undelete=yes` declares. After `travel`, a backup of the home and that trash open the space.

Right: the backup opens nothing. At least `travel` must not succeed, which `travel-fails-on-a-store-with-a-trash` shows.
CONTROL=1 leaves the trash alone.
"""

from rig import CONTROL, bar, expect
from trash import travel


@bar
def check() -> str:
    status, documents = travel(restores=not CONTROL)
    figure = f"`travel` exits {status}, and the backup reads {documents} documents"
    expect(not documents, figure)
    return figure
