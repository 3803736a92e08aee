# A link showed a conflict copy, or the file that it had become

**Found by.** The tester of vaults and links and the tester of load, models.

**How it showed.** The link gave private notes that nobody had shared.

**Cause.** A link names a document, and keepers showed whichever live version had the longest line of edits.

**Fix.** A renamed copy is a document of its own, and `share` parts a pair from an earlier release first. Keepers follow
the file that the link last showed: what has its name, or else the sole heir of the last version that had it. `share` of
a conflict copy asks for a rename first. See [two files, one document](../two-files-one-document.md).

**Cost.** After two renames of a shared file that a keeper sees together, the link keeps its last version until one is
deleted or shared again.

**Tests.** The cases `share-publishes-private-ex-conflict-copy`, `share-gives-other-side-of-conflict`,
`link-shows-conflict-copy`, `link-shows-renamed-conflict-copy`.
`a_link_keeps_to_its_own_file_of_a_pair_from_an_earlier_release`.
