# A merge folded two files into one

**Found by.** The tester of folders and the tester of load and the tester of vaults and links, models.

**How it showed.** Long after a conflict was settled by a rename, or after two renames, one file got its first text or
name back. It then vanished everywhere, or overwrote the other.

**Cause.** Both files stayed versions of one document, and the merge took a side that had ended like the base for an
unchanged one.

**Fix.** Each side becomes a document of its own. For pairs that earlier releases made, the merge goes by what was done
on each side, and never joins two names that were both edited or both renamed. See [two files, one
document](../two-files-one-document.md).

**Cost.** A file that is not prose, and is edited and put back while a colleague edits it, now makes a conflict copy.
Each saved edit reads its document's history once.

**Tests.** The cases `restore-removes-file-of-settled-conflict`, `restore-after-settled-conflict-removes-file`,
`restore-version-removes-the-file`, `renaming-back-overwrites-another-file`. `crates/folder/src/tests/parting.rs`.
