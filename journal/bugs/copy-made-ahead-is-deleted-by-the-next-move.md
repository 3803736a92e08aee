# copy-made-ahead-is-deleted-by-the-next-move

**Found by.** The tester of the core, a model.

**How it showed.** An admin slept for four seconds of its drain while another changed the keys. A saved film was then in no store, under `done`.

**Cause.** Blobs that were copied ahead were noted with no epoch. The next job emptied the epoch of those copies too, took the note for a copy, and deleted both.

**Fix.** The note is only a hint that a put may be saved. The deletion rests on what [the gate](../deletion-gate.md) reads outside the job's epochs.

**Cost.** That of [the gate](../deletion-gate.md).

**Tests.** `tests/cases/folder/copy-made-ahead-is-deleted-by-the-next-move.py`.
