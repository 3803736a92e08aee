# The folder's cases in a mount

A mount has its own code for saves, moves and brakes, so a bug that was fixed in the folder could live on there. Copies of the cases would drift apart.
So [`in_mount.py`](../tests/harness/in_mount.py) runs a case unchanged, and mounts the space where one device's folder would be.
[`in-a-mount.txt`](../tests/cases/in-a-mount.txt) lists the pairs of case and device that CI runs. A model tried 184 pairs, and they showed seven bugs.

Two things differ from a folder, and the harness makes up for them:

- A mount needs `cranny run`. Where a case has none, the space is paused. A paused mount still shows news, so each pair was also run with 3 s
  after every other device's `sync`, and is listed only if it holds both ways.
- In a mount only what was read counts as seen. Without a read of every file after each command, several cases met a rightful conflict copy.

| kind of case | why it does not apply |
|---|---|
| merges of text, and of an edit with a rename | A mount merges nothing, and keeps both. |
| downloads into the folder, `get`, `evict`, `follow`, and commands that wait for one | A mount fetches only at a read. |
| watchers, markers, `attach`, restored folders, exFAT and full disks | A mount has no folder on a disk. Its spool has its own cases. |
| `.crannyignore`, hard and symbolic links, owners, private-use names | A mount refuses or lacks them. |
| moves from outside the folder | They cross a file system. |
| a change made before a colleague's has been heard of | A mount may already show hers. |
| a device that stays off, or a clock | The harness starts the mount again, and adds time. |
| revocations, stores, cards, lenders, the kit | They use the folder only to make files, and were not tried. |

Two more are left out. One expects a single line from `status`, and holds without that. One deletes 24 files in seconds, half of them conflict copies, which a mount's brake holds.
