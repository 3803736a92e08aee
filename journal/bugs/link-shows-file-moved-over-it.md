# A link showed a file that was moved over the shared one

**Found by.** Testers, which are models: that of vaults and links (the first row below), of the clients (the next two) and of the daily client
(the last two).

**How it showed.** A private file was moved over a shared one, and the link gave the private text.

**Cause.** A file that took another's place continued its document, unless something showed that it had been moved there. Each row is a way in
which that sign was lost.

**Fix.**

| When | Why it passed for an edit | What changed |
|---|---|---|
| The mover was offline when the link was made, or had just saved the private file with an editor | It had to know of a link, and recognise the file | A recognised file never continues the document that it replaces, link or no link |
| An editor saved it after the move | That wipes out the inode and the times | The bytes are compared with stored versions (`likeness.rs`) |
| On NTFS, or from another disk | Only the time of birth was asked, which is missing or new there | `Stamp::predates` takes the earlier of the times of birth and of the last write |
| The folder was then moved and attached, which the last release got right | `adoption::begin` dropped the record of the missing file | It is kept if that very file lies at another recorded path |
| It was edited in place on exFAT, which was then mounted again | `part_replaced` trusted an inode, though each mount numbers them afresh | Without a time of birth, an inode proves an edit only within one mount |

The first two fixes guessed among the files that had vanished, by the times of folders, by sizes and by bytes. That [went wrong both
ways](link-shows-office-file-moved-over-it.md), and a link now follows only [what is shown to come from its last version](../edit-or-replacement.md).

**Cost.** An edit that crosses such a move makes a conflict copy and is not merged. An older copy of the same file that is put in its place as a
new file, with its old time, starts a new document: `history` joins the two, and a link says that its file is deleted. On a disk with no time of
birth, a file that is wholly rewritten in place just after a mount needs `share` again. The comparison has [its own cost](link-shows-office-file-moved-over-it.md).

**Tests.** The cases `link-shows-file-moved-over-it`, `link-shows-edited-file-moved-over-it`, `link-shows-file-moved-over-it-then-edited`,
`link-shows-file-moved-over-it-offline`, `link-shows-file-moved-over-it-on-ntfs`, `link-shows-file-moved-over-it-before-attach` and
`link-shows-file-moved-over-it-on-remounted-exfat`. In the folder crate, `a_link_tells_an_edit_from_an_edited_file_that_was_moved_over_it` and
`an_older_file_from_another_disk_does_not_continue_the_one_that_it_replaces`. `moving_a_file_over_another_uploads_nothing` expected the replaced
file's document, and now expects the mover's, with both histories.
