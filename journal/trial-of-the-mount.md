# A trial of the mount

A model that had not written the mount listed its promises, and tried each with scripts on a development build. No person took part.
The stores were the harness's, on loopback, and everything ran as root. Each row is one run unless it says otherwise.

## What held

| promise | what was done | result |
|---|---|---|
| No plain text reaches the disk. | The raw image, with the log and the temporary directory on it, was searched after a text conflict, `share`, `pin`, the brake, `check --repair`, `compact`, `revoke`, `lender on` and `lock`. | no title or text |
| A disk opens nothing after `cut off`. | A copy was cracked before and after, in a new space and in one that was mounted in format 2 and then upgraded. | 11 and 13 cached blobs before, none after |
| An `fsync` survives. | A writer went on through a cut-off, a demotion, `lock`, a stop, `travel` and `forget`. Another program filled the disk before each of four kills. | each file saved or salvaged, and none wrong |
| No edit is lost. | Two mounts and a folder wrote, appended, renamed and deleted the same files through outages and kills, in five runs. | 343 changes; all three agree, and none of 242 writes is lost |
| Reads are right. | Whole files were read during a revocation, one with a lender, and a compaction that freed blobs. | 256, 83 and 707 right reads, with no error |
| Format 2 works. | The colleague ran the last release, and the space was upgraded while a write was queued. | both agree |
| Odd names arrive or are refused. | 31 names at two depths. | all but one, below |

## What did not

| bug | cause | cure |
|---|---|---|
| [A save replaced a file that a colleague had archived](../tests/cases/mount/mount-overwrites-a-file-that-was-moved-away.py). | Its base was the version last read at that path, whose document had moved away. | If another document is at the path now, the save begins a new one, and both are kept. |
| [A database was shown beside another device's log](../tests/cases/mount/mount-puts-database-beside-wrong-log.py), and SQLite found it corrupt. | Drafts hide single paths. | A log's draft gives its database one, and a database's draft hides other versions' logs. |
| [Held deletions were saved after a restart](../tests/cases/mount/mounts-held-deletions-go-after-restart.py), if 20 or fewer. | The hold was only in memory. | It is in the spool. |
| [A spool that filled its disk could neither save nor delete](../tests/cases/mount/mount-that-fills-its-disk-never-saves.py), even online. | Both write before they free anything. | Writes leave 16 MiB free, and the cache 32. Another program can still take that, but its files can be deleted. |
| [A restored home saves its old spool again](../tests/cases/mount/restored-mount-revives-deleted-file.py). Nothing is lost, but a deleted file returns. | The receipts went with the newer home. | A draft notes the device's last manifest. If a later one of its own has the same path, bytes and attributes, that stands for the receipt. |
| [A name with U+10FFFF was listed under other bytes](../tests/cases/mount/mount-lists-a-name-under-other-bytes.py), and opened the file that has those. | That character stands for a stray byte. | A name is refused unless it would be listed as it was given. |
| [A mount ended, and its directory was forgotten](../tests/cases/mount/mount-stays-off-after-it-ends.py). | Any end of the FUSE thread was taken for the user's unmounting, so a shutdown or a broken connection was too. | Only `cranny unmount` forgets it. |

Each case failed before its cure, but of the database case only the half with the mount's own log did. A script showed the other half, and passes now.
For the restored home, `Space::superseded_like` alone would also drop a file that is put back on purpose just before a restart. A draft that changed again
before it was saved matches nothing, and is [held](bugs/restored-mount-saves-an-old-draft.md): nothing shows that its bytes are anywhere else.
After the first four cures, three of the runs with two mounts, the full disks and the cut-off were repeated, and lost nothing.

## Loose ends

- What ended that mount, in one run of twelve with a small disk and no network, is not known for sure. [One way](../tests/cases/mount/mount-closes-with-an-earlier-command.py) is now refused:
  `cranny run` had started inside another command's process, perhaps that of `mount` itself, and the mount closed as that ended.
  Later, 24 runs of 25 s wrote and deleted at random on a full disk of 64 MB with no network, and looked at the mount after each step. None ended.
- A vaulted file gives an I/O error after 10 s without a lender, and [did so for 10 s more](bugs/vaulted-file-in-a-mount-fails-after-its-lender-is-back.md) after the lender had started.
- Not tried: an ordinary user, sleep, a real power cut, and renaming a file offline while its content is freed (the script never got it freed).

## The design's table

Each of its six rows has a case. Kills come at each of a save's first 12 puts, and at 16 of a thread's first writes and syncs of the local disk.
The kernel chooses the thread, so those are not the same steps in every run.
