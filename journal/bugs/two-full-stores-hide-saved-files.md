# With two of three stores full, a half-written record stopped all reading

**Found by.** A tester of the stores, and for the commit a tester of the core. Both are models.

**How it showed.** Saved files did not arrive, `compact` exited 75, and a revocation stayed `pending`.

**Cause.** A log entry or a commit that only the third store had taken must be copied before it is accepted. The copy
failed, and so did the whole read, with the saved entries before it.

**Fix.** After a failed copy every home is asked. If a quorum denies the object, it counts as absent, as it would for a
read that had asked only those. A wiped store's denial, or a corrupt copy, does not count. A cut-off takes in such an
entry of the lost device's without a copy, since it may announce a pickup.

**Cost.** After a failed copy, a read asks every home, and those that lack the object twice. That takes at most one
lease.

**Tests.** The cases `two-full-stores-hide-saved-files`, `two-full-stores-never-cut-off`,
`two-full-stores-cannot-be-compacted` and `half-put-commit-stops-all-reading`.
