# restored-store-is-never-refilled

**Found by.** The testers of the operator's tools and of the core, both models.

**How it showed.** A store that had lost objects was left short of them, under `SAFE` with no warning, in four ways. It
was restored from a backup of the same epoch. The keys changed before an admin looked. The refill's puts failed. Or the
admin only ran `sync`, and a second new disk then locked it out.

**Cause.** One marker stood for a whole store. A backup has it, every change of keys puts it, and a refill put it
whatever had failed. Only `run` looked.

**Fix.** Each look, by `run` or `sync`, also asks the store for 16 blobs that are drawn anew. A store that lacks one, or
the marker, becomes a shortfall on disk like any missed copy, so `status` warns and the work is tried until it is done.
The refill puts the records back, and notes each missing blob as a shortfall of its own.  A counter on each store would
show any step back exactly, but only one that this admin had witnessed, and it is one more object that nobody else can
name and delete. Asking for every new blob costs each admin three gets for every blob saved.

**Cost.** Up to 16 more gets for each store at an admin's `sync`, and hourly. A backup that lacks a hundredth of the
blobs is noticed after six looks on average; `check --repair` finds it at once. A refill no longer reads the content
that the store does hold.

The client drops each of those gets once it has the headers, but a server may have sent more by then. They were at first
sent as a move's requests, and two tests that bound a move's downloads counted them, since the simulator carries every
answer whole. They are no part of a move, and now go as control requests. The move's limit does not cover them.

Sixteen blobs of 4 MiB then made `stopped-upload-never-finishes` fail: its store sends each whole, which took all of a
`sync`'s four seconds. A look now stops drawing at 3 MiB. In a space of large files that is one blob, which shows a wipe at
once, but a backup that lacks a hundredth of them only after some seventy looks.

A look asked for no records then: see [revocation-hides-a-wiped-store](revocation-hides-a-wiped-store.md).

**Tests.** In `tests/cases`: `restored-store-is-never-refilled`, `new-keys-hide-a-wiped-store`,
`new-keys-hide-emptied-store`, `refill-forgets-a-failed-put`, `sync-never-refills-wiped-store`,
`sync-never-refills-emptied-store`.
