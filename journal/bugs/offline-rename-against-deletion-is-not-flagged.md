# A rename against a deletion lost its history and its flag

**Found by.** The tester of folders, a model.

**How it showed.** The file came back as a new document, and `status` said nothing.

**Cause.** The old path was forgotten as soon as the space had moved on from it, before it could be matched with the new
one.

**Fix.** It is kept while its file has been seen under another name.

**Cost.** None.

**Tests.** The case `offline-rename-against-deletion-is-not-flagged`.
`a_rename_against_a_deletion_keeps_its_history_and_is_flagged`.
