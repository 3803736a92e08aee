# Files that the user or a program is working on

Run from outside, `status` said `SAFE` over an unsaved edit in 36 of 91 fault runs, a line appended
through an open handle was lost, and so was a committed SQLite row. The folder's own tests had seen
none of it: they asked what survived in the end, and never what the status said meanwhile.

## A download must not own its path

A path belongs to one job at a time, and a survey passed over such paths. So an edit made during a slow
download was neither counted nor saved.

| option | why not |
|---|---|
| count the edit, and let it wait | honest, but a lost laptop still loses it |
| download unclaimed, then examine again and place | examines every fetched file twice |
| **lend the path until the job is ready to place** | chosen: one map entry for each file in flight |

A loan is recalled only if the path differs from what the job planned on. Recalling whatever differs
from the index would restart a download at every `status`, since a touched or outdated file does.

Looking for relatives found four more ways to a false `SAFE`: an edit during a one-shot `sync`, a
manifest that an earlier run left queued, a restore that stayed queued, and a file that changed just as
it was to be replaced. The first costs a pass that moved something one more survey of the disk.

## Open files

Keeping a replaced file for five seconds only moved the loss to the sixth. Linux refuses a read lease
on a file that anyone has open for writing, which is exact and takes three calls. The lease's signal
was the earlier reason against it, and is harmless once changed to one that is ignored. Network disks
refuse leases for reasons of their own, so there `/proc` is read instead.

## Databases

| option | why not |
|---|---|
| sync the log like any file | a colleague who only reads folds the log in and deletes it, and conflict copies part the two |
| never sync logs | a crash, or a copy taken from a phone, leaves rows that are only there |
| save snapshots through SQLite | the saved bytes would differ from the file's, and it fails on encrypted databases |
| **wait while it is open; save a log at rest with its database** | chosen |

The price is that a database which stays open all day is not saved all day. `status` says so.

## Power cuts

`syncfs` succeeds and does nothing on a FUSE mount, so it is used only on file systems known to honour
it. A disk can still lie, and a user's own file may be uploaded before it is flushed. A remnant is
therefore also recognised: it is empty or all zeros, and its time is not new.

**Wrong guess:** that any shorter file whose change time had not advanced was a remnant. An edit made
after the clock is put back looks the same, and would have been overwritten.

## What arrives

The format has no permissions for folders. Spare bits of a file's mode could say that its folder is
private, but would miss a later `chmod` and every file saved by an older program. So every folder that
Cranny makes is private, unless its parent is marked as a group's.

Taking the right to run from Git's hooks is not enough, since its settings name programs too, and any
folder can be a repository. Leaving `.git` out would have ended a documented use. Settings now arrive
if each new line is on a short list of harmless ones.

## The brake on overwriting

Counting all edits would stop every `git checkout`. Counting edits that look like noise would stop a
folder of encrypted files. The brake counts files that became noise and were not: the stored chunk's
size already says whether the old version compressed. It misses ransomware that writes text, or that
spares each file's first 4 kB.
