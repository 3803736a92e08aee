# A colleague's change that crossed a parting was undone

**Found by.** The fixer of [a like case](edit-after-crossed-rename-revives-old-text.md), a model, looking for the same mistake elsewhere.

**How it showed.** Two people renamed one file differently. One deleted the other's while that one's device gave it a document of its
own, and it came back on every device.

**Cause.** Both supersede the stray version, and the offshoot repeats its bytes. Taking turns orders only one device's saves.

**Fix.** An offshoot that still only repeats its origin is withdrawn once that has a child which is neither a parting nor a repack. The engine's
table of crossed documents notices it on both authors' devices, as it does for a crossed repack.
A database is not parted by itself while it has a log: the crossing change took that away, and the offshoot showed damaged until it was
withdrawn (seed 730240 of the random work on databases).

**Cost.** Two names of a database share a document until its log is gone. The file can show again for a moment, until one of the two has seen both changes. One more deletion is saved.

**Tests.** In `tests/cases`: `colleagues-change-crosses-a-parting`.
