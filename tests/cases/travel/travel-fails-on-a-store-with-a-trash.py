"""`travel` exits 0 on a store with a declared trash, from which a backup of the home gets its keys back.

Right: it clears the device, and succeeds only if the backup opens nothing.
"""

from rig import bar, expect
from trash import travel


@bar
def check() -> str:
    status, documents = travel(restores=True)
    figure = f"`travel` exits {status}, and the backup reads {documents} documents"
    expect(status == 1 or not documents, figure)
    return figure
