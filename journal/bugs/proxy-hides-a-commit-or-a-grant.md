# A proxy hides a commit or a grant

**Found by.** A model, as a tester of the core.

**How it showed.** A second admin could not download the latest commit. He changed the keys from the epoch before, and said `done` while live keys opened both documents.
A writer whose grant was spoiled three times saved in a closed epoch, and the file reached nobody.

**Cause.** A grant or commit that did not open counted as none, so the look for grants gave a lease.

**Fix.** The look fails, unless the other homes decide or [a trial](../unreadable-records.md) shows garbage. It also fails if the stores refuse the trial. A cut-off does not wait for it.

**Tests.** [The commit](../../tests/cases/revoke/admin-that-cannot-download-a-commit-says-a-false-done.py), [the grant](../../tests/cases/revoke/save-after-a-spoiled-grant-reaches-nobody.py), and `spoiled.rs` for a thief's garbage on full stores.
