# Changes on a restored disk, and versions behind a stuck save

## A disk that has forgotten its saves

**The problem.** `lost-disks --seed 90417` copied a disk just before a new file's first save, restored it, and
renamed that file before the device ran. With no record of the old name, the device saved a new document and
fetched the old one, and said `SAFE`. Scripts then showed the rest of the class: a deletion came back, an edit
conflicted with its own author's, an untouched file was published again, and since a restored file has a new
inode, any rename became a deletion and a new document.

| option | catch |
|---|---|
| Take each forgotten version whose file is absent for deleted. | It deletes all that was made after the backup. |
| Compare the file's time with the backup's. | The disk does not know when it was copied, and a file can arrive with an old time. |
| Note every unsaved file in the index. | Two more rows for each file of an import. |
| Give back the records that the disk can be shown to deserve, and plan as usual. Chosen. | One pass at each start, and one small write before a save. |

The evidence is a file with the version's size, time and hash, anywhere in the folder, or the index's note of up
to 1,000 unsaved files. One case has none: a file that Cranny had not seen before the backup, deleted after the
restore. That disk is the same as one on which the file was made later, so the file comes back.

The note was first written without a flush, and the simulated disk's backup lacked it.

## A version behind a save that cannot finish

**The problem.** A local change is saved before its path is touched. In `full-stores` that kept colleagues'
versions out for a minute, and `status` did not name them.

| option | catch |
|---|---|
| Name the file in `status`. | The promise ends at the file. |
| Put the unsaved change in the chain, so that the space shows a conflict. | The manifest needs its blobs stored first. |
| Place the version at once under its conflict name. | Every simultaneous edit of prose would flash a copy before its merge. |
| The same after 8 s. Chosen. | A change of keys can still flash one. |

The copy is an ordinary record, so it can be edited, renamed or deleted like any conflict copy. It does not count
as a conflict that the user has seen, so prose is still merged. With it `full-stores --seed 90417` went from 16 late
files to none.

## One version under two names

Seed 11 of the folder's random test said that bytes were lost. They were not: a user had overwritten them. But a
device had gone offline between making a conflict copy from its own bytes and fetching the file that takes the
name, and so showed one version twice. Teaching the test to count that as one copy would have hidden a real
trap, since deleting either file deleted both. The two paths now change together or not at all.

## A restore that has not ended

Nothing says when a backup program is done, so one rule covers what it may have left: an absence or a part is the
user's change only if the disk shows that. A missing file needs a directory that changed after the restore's last
write, a shorter file must have been closed, and missing rules come back from the index. See
[half-restored-laptop-deletes-for-everyone](bugs/half-restored-laptop-deletes-for-everyone.md).
