# sweep-deletes-upload-that-it-learns-of

**Found by.** An existing script of the simulator, when one more request shifted its timing.

**How it showed.** A stolen admin calls an epoch empty while a write lies in it. The honest admin's hourly look finds the marker,
takes the store for restored, and sweeps it. The write's only copies were deleted.

**Cause.** The sweep rescued the uploads that it knew, and then listed the names to delete. An upload whose log was read in between
was deleted without a rescue. It also swept an epoch that no closing had archived.

**Fix.** The rescue is repeated until it has covered every name that is to go. An epoch with no closing is left to the job that closes it.

**Cost.** Each sweep lists its names twice.

**Tests.** `a_write_in_an_epoch_that_a_stolen_admin_calls_empty_is_read_and_moved`, in `crates/sim/tests/sim/forgeries/archives.rs`. It
failed before the fix, by timing that it does not force.
