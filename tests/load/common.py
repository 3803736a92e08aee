"""What the recorder and the checker both know."""

import hashlib

TOKEN = "test-token"
FAULTS = (
    "kill freeze cut oneshot olddisk lose rejoin revoke join compact browse role travel recover demote relay interrupt evict hold "
    "pause brake ignore recard card cards link versions outage flaky full throttle rationed lateput storedisk refill blackout swapstore"
).split()
MORE_FAULTS = ["oldhome", "oldfolder", "alldisks"]  # only one half of a disk is restored; every store goes back
BROWSER_FAULTS = "kill freeze freezetab cut sleep secondtab oldprofile evict revoke".split()
KEEPER_FAULTS = "kill freeze cut olddisk revoke".split()
STORE_FAULTS = "outage flaky full throttle rationed lateput storedisk refill blackout swapstore alldisks".split()
HELD = ("deletion-brake", "overwrite-brake", "old-copy", "left-out", "deleted-before-restore")
SAFE = ("in-sync", "fetching", "needs-attention")


def digest(data):
    return hashlib.blake2b(data, digest_size=8).hexdigest()
