# A merge that went out late brought back a deleted file

**Found by.** The tester of the core, a model.

**How it showed.** A colleague had made the same merge, seen both edits and deleted the file. It came back.

**Cause.** The queued merge was concurrent with the deletion, and an edit beats a deletion.

**Fix.** A device deletes its own merge once it sees that an equal one was deleted.

**Cost.** Others may see the file again until that device has read the news.

**Tests.** In `tests/cases`: `late-merge-revives-deleted-file`.
