# An edit that met an edit and a rename forked the file without a word

**Found by.** The tester of folders, a model.

**How it showed.** Both names stayed, each with one edit, and no `status` named a conflict.

**Cause.** The merge refuses such sides, since they may be a conflict copy that a user kept, and only copies were
listed.

**Fix.** The clash is listed on the editor's device until either file is deleted or renamed.

**Cost.** One new key in the home.

**Tests.** The case `rename-with-edit-forks-document-silently`.
`an_edit_that_meets_an_edit_and_a_rename_is_listed_until_it_is_settled`.
