# Blobs were put where no move looked

**Found by.** The testers of the core, of moves and of known issues, models.

**How it showed.** After `done`, live keys opened documents that a helper, a repair or the emptying of a vault had put back after they were bundled or freed.

**Cause.** Each decided to put a blob, waited, and put it on the old decision. Moves passed over freed blobs and the members of bundles, whatever had been put since.

**Fix.** Every put needs a `Permit` (`blobs/permit.rs`), which is checked again at each renewal of its lease. A `Copied` beats `is_forgotten`. Since the putter's rows may be stale, [the full look](../full-look.md) asks for freed blobs and members too.

**Cost.** A read of the upload's row for each blob that is put. A repair that has not heard of a bundle can still put members back. They take room until an admin's next sweep or move.

**Tests.** `woken-helper-puts-bundled-files-past-every-move`, `woken-repair-puts-bundled-files-past-done`, `repair-puts-bundled-files-back-and-done-misses-them`, `emptying-puts-freed-files-past-every-move`.
