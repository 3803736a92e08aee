# link-shows-file-restored-over-it

**Found by.** The tester of the clients, a model.

**How it showed.** `restore --at` of a folder makes a link show another, private document that once had the shared
file's name. Ana moves her draft from `public` to `private`, writes a new, redacted `public/report.txt`, and shares
that. Later Ben, who knows of no link, restores `public` to an earlier time. The draft comes back as a new version of
the shared document, so the outsider reads it.

**Cause.** A restore, by `--at` or by `--version`, saved the old bytes as a version of whichever document had the path.

**Fix.** Every restore passes `Rewrite::base_to_save`: a document goes on only with its own past. Other bytes revive
their own document or start a new one, and the one at the path is deleted in the same manifest.

**Cost.** The link says that its file is deleted, until that is restored. A colleague's concurrent edit of it becomes a
conflict copy.

**Tests.** The case of this name, and `link-shows-version-restored-over-it` and
`a_restore_continues_a_document_only_with_its_own_past`.
