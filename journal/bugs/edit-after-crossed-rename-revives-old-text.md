# A change after crossing renames brought the old file back

**Found by.** The tester of the core under load, a model, with drawn changes on three devices that only run `sync`, and then with a slower link.

**How it showed.** Two people renamed one file differently, and one changed his before he had heard of the other's rename. After an edit, the text
that he had replaced came back on every device as a conflict copy, for good. An edit that crossed his rename and edit did the same. A file that he
deleted came back under its own name, and one that he renamed stayed under both.

**Cause.** One round starts both the save of the change and the job that gives the stray version a document of its own. Each takes that version for
live, so both supersede it, and the offshoot repeats the old bytes at the same path. A deletion is planned 0.7 s later, and meets this if the job has
not entered the chain by then. Nothing withdraws an offshoot that a change has crossed, as happens with a repack. It came with offshoots, in c4b25874.

**Fix.** On one device, changes of a document and its parting take turns (`turns.rs`). A change that comes second builds on the offshoot. A parting
that comes second leaves out a version that is no longer live. This covers restores and `share` too.

**Cost.** A save may wait for one parting's manifest, and a parting for the upload of its document's edit.

**Tests.** The cases `edit-after-crossed-rename-revives-old-text` and `deletion-after-crossed-rename-is-undone`.
