# An edit after crossing renames brought the replaced text back

**Found by.** The tester of the core under load, a model, with drawn changes on three devices that only run `sync`.

**How it showed.** Two people renamed one file differently. One edited his before he had heard of the other's rename. The text that he
had replaced came back on every device as a conflict copy, for good. An edit that crossed his rename and edit did the same.

**Cause.** One round starts both the save of the edit and the job that gives the stray version a document of its own. Each takes
that version for live, so both supersede it, and the offshoot repeats the old bytes at the same path. Nothing withdraws an offshoot
that an edit has crossed, as happens with a repack. It came with offshoots, in c4b25874.

**Fix.** On one device, changes of a document and its parting take turns (`turns.rs`). A change that comes second builds on the
offshoot. A parting that comes second leaves out a version that is no longer live. This covers restores and `share` too.

**Cost.** A save may wait for one parting's manifest, and a parting for the upload of its document's edit.

**Tests.** In `tests/cases`: `edit-after-crossed-rename-revives-old-text`.
