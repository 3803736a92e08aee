# link-shows-unsynced-file-moved-over-it

**Found by.** The README's known issues named it. A model wrote the case.

**How it showed.** A new file was moved over a shared one and saved by an editor, with no sync in between. The link showed it.

**Cause.** Cranny never saw that file, and the editor's save replaced its inode.

**Fix.** It is open. What is left on the disk is exactly what an editor leaves whose user has rewritten the whole shared file, which
the link must show. Ending a link at every rewrite that shares nothing with the last version would hide this leak, and would end the
link of every picture, archive or PDF that is exported again. That was not built.

**Tests.** The case `link-shows-unsynced-file-moved-over-it`, which is expected to fail.
