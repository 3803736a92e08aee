# A card says `cut off` of another member's new home

**Found by.** The model that fixed [a home under other names](card-says-cut-off-of-a-home-under-other-names.md), as what that left.

**How it showed.** A laptop starts anew as another member and in another folder. Its old card says `cut off`, and the laptop syncs on.

**Cause.** The new home knew its predecessor only by a name or a folder's marker.

**Fix.** Five bytes of a device's tag are random. The other three are now a hash of those, the system's `machine-id` and the home's path. A new home that finds an entry whose tag it
could have drawn leaves the word for that entry's cards. No record changes, and the tag tells nothing to anyone who lacks that id.

**Cost.** Clones of one system with one path take each other for predecessors, so a card there says `pending` from a clone's joining until its own device runs.

**Still open.** After a new installation of the system, or with another path, the home sends the very bytes that a new colleague would. Tags that earlier releases drew have no check.

**Test.** The case of this name, which failed before the fix. [An open case](../../tests/cases/cards/card-says-cut-off-of-another-members-home-at-another-path.py) shows the home at another path.
