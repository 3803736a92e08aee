# link-shows-file-moved-over-it-then-edited

**Found by.** The tester of the clients, a model.

**How it showed.** A link shows a private file that was moved over the shared one and then edited. Between two syncs Ana
moves `private/sources.txt` over `public/report.txt`, and adds a line in an editor that saves to a new file. Cranny sees
that a synced file has vanished, but suspects a move only if that came after the edit.

**Cause.** An editor's save wipes out the inode and the times by which a move was known.

**Fix.** The bytes decide. If files have vanished and an unknown one is at a linked path, it is compared with their
stored versions and with the one that it replaces (`likeness.rs`). It continues the document only if it is most like
that. Sizes decide where nothing is shared, as between encrypted files. Deletions that were queued after the file was
written count too.

**Cost.** Such a save fetches up to 32 versions and 128 MiB, and may read the whole catalogue. It remains a guess:
pasting a longer file into the shared one and deleting it, between two syncs, makes the link say that its file is
deleted. A file that never synced, moved and then saved by an editor, leaves nothing to compare with.

**Tests.** The case of this name, `link-shows-file-moved-over-it-offline`, and
`a_link_tells_an_edit_from_an_edited_file_that_was_moved_over_it`.
