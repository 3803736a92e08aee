# A link showed a file that was moved over the shared one

**Found by.** The tester of vaults and links, a model.

**How it showed.** The mover was offline when the link was made, or had saved the private file with an editor just
before.

**Cause.** A file that was moved over another continued its document, unless the mover knew of a link and recognised the
file.

**Fix.** A recognised file never continues the document that it replaces, link or no link. For linked documents, an
unknown file also counts as moved if a synced file vanished and either its folder changed at that very moment, or it
changed later and the size fits that file better.

**Cost.** The second test is a guess: a wrong yes makes the link say that its file is deleted. A new file that was never
synced cannot be told from an editor's save. An edit that crosses such a move makes a conflict copy and is not merged.

**Tests.** The cases `link-shows-file-moved-over-it`, `link-shows-edited-file-moved-over-it`.
`moving_a_file_over_another_uploads_nothing` expected the replaced file's document, and now expects the mover's, with
both histories.
