# A link showed a file that was moved over its own, or ended after a plain edit

**Found by.** The testers of the daily client and of recent fixes, which are models, and the README's known issues.

**How it showed.** A private file was moved over a shared one and saved by an editor before the next sync. The link gave it if it
was an office file, had never synced, had its name used again, or was deleted by a colleague. The other way round, a link said for
good that its file was deleted after an edit that came with a rename or another file's deletion, or was made on exFAT.

**Cause.** The folder guessed among the vanished files, by styles, sizes and the times of folders. On exFAT it trusted no inode, and
took an author's time for the disk's. A rename was known only by the inode or by equal bytes.

**Fix.** A link follows only [what is shown to come from its last version](../edit-or-replacement.md), and otherwise keeps that, says so,
and goes on after `share`. An inode on exFAT counts within one mount, where Linux 6.8 or later names that. A new file continues a linked one
that has vanished from its folder if it alone is nearly the same, and that one's deletion waits for the new files beside it.

**Cost.** A new file that is unlike the last, such as a picture or PDF that is exported again, or is over 128 MiB, needs `share` again.
Each save of a linked file by way of a new one reads the whole catalogue, and fetches the old version and up to 32 others that have just changed. A held
document's history is not freed. Versions carry a mark in their mode, and an older keeper does not heed it. The lab's built-in traces now
edit their linked files in place, since they used to move unrelated bytes over them. There is a new dependency, `miniz_oxide`.

**Tests.** The case of this name, `link-shows-moved-file-whose-name-is-reused`, `link-shows-moved-file-that-a-colleague-deleted`,
`link-shows-unsynced-file-moved-over-it`, `link-shows-fuller-draft-moved-over-it`, `link-goes-on-when-shared-again`,
`deleting-another-file-ends-link`, `saving-and-renaming-ends-link`, `saving-and-renaming-offline-ends-link`,
`edit-on-exfat-ends-link` and `edit-in-place-on-exfat-ends-link`.
In the folder crate, `a_keeper_compares_a_save_whose_author_knew_of_no_link`.
