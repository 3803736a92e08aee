# Holding what a backup may have done

A restored file and one that its user has put back are the same on the disk. So are a file that a backup left out and one that
was deleted. Eight files with 1,986 lines chose between "publish" and "undo" by the times of files and directories. Each sharper
guess made the opposite error, and eleven cases stayed open. Now there is a third result: the change is held, and its user answers once.

## Options

| option | why not |
|---|---|
| sharper guesses | two were tried and reverted ([1](bugs/copy-put-back-after-a-snapshot-is-removed.md), [2](bugs/moving-an-empty-half-publishes-it.md)) |
| publish, and take back when the marker comes | colleagues see the old files meanwhile, and it missed databases and all that came 15 minutes earlier |
| hold every return to old bytes | every editor's undo and `git checkout` would ask |
| hold what undoes another *device's* change | one person with two computers would be asked as often |
| hold only what undoes another *person's* change | a backup that is copied over the folder of somebody who works alone would revert her work on all her devices |
| that, and also a copy that has its old time | **chosen.** Editors and Git give new times. Its price is one question after `cp -p story.bak story.txt` |

A file from the trash has its old time too. The index therefore notes the inode that the user last let go at each path, and that one
may come back. Times of birth would have been another guess.

What a change undoes is the lineage of the recorded version less that of the old one. Its descendants alone would miss a colleague's
edit that was merged in. Repacks, touches and renames that the change leaves in place do not count.

## Backups that are older than the history

The plan was to hold every unknown file whose time is before the marker's last dating. That asks about each import for a day, misses
a copy that has lost its times, and needs the marker. Instead the engine's index of superseded versions keeps its rows after compaction.
A row has 64-bit hashes of the path and of the keyed content hash, the size, the time and who superseded it: about 100 bytes for each
version, in the encrypted database. Whoever opens that can confirm a guess of a freed file's exact bytes, and learns no more.
The rule by time remains only at an adoption, for a home that never saw those versions.

The index is keyed by path, size and hash, so a changed file costs one lookup, and is hashed early only if its path has had that size.
Five scans of the whole catalogue went. Two remain that are about no path, and run once after a restore: for this device's forgotten
saves, and for whether any version has been freed.

Undoing such a file would destroy its last copy. `NAME.local-1` would be synced, and `.cranny` would hide a withdrawn document for good,
so it goes to `.cranny-undone`, which `status` lists and `travel` refuses to leave.

## What else changed

- A brake that held anything held all that followed. A doubt about one file now stops no other.
- A copy in which every recorded file has arrived is over at once. That ends the search for halves after a plain move, which had held
  a new empty `__init__.py`. In a copy that is not whole, such a file still cannot be told from a half, and is held.
- Zeros with the old time are fetched again only if the inode's change time has not moved either.
- A copy that lost its permissions published them, or dropped a `chmod`, according to whether the home had moved too. It is held.

## Wrong guesses

The existing tests found each of these in the first version.

- That a database is old if any of its files is. New ones have equal main files, and the random test of databases was held at seed 6.
- That any superseded text is a step back. One side of a conflict is superseded once its copy is edited, and choosing it is ordinary work.
- That a file with a missing one's bytes and time has been moved. Under its earlier name in a new copy, it undid a colleague's rename.

## A backup in place of the files, under the same marker

An independent test did what `rsync --delete` does. The old texts were held, but a colleague's new file was deleted for everyone.
His rename was undone too, or `--undo` left that file under neither name. Now deletions that are found with a new old copy, or up to
10 s later, join its question. Holding every deletion while an old copy is held was tried first: an unanswered question then stopped
ordinary work.

## Deletions that come first

`rsync --delete-before` deletes, and writes only then. Beside `run` those deletions were saved, and nothing spoke of them again.

They cannot be held. Take two stories that are equal up to an `unlink`: in one the user meant it, and in the other an old copy follows after a
time T. Until then the disk and its events are the same. A device that saves the first within any bound saves the second too, for a T above that bound.

| option | why not |
|---|---|
| let every deletion wait longer | no wait is long enough, and the 30 s bound it |
| hold each deletion of a colleague's file | ordinary work would ask |
| look at which program deleted it | that needs root, and people run `rm` and `rsync` for both reasons |
| bring the files back unasked once old copies come | the user may have meant some of them |
| have them join the question | **chosen.** The index keeps what `run` deleted in the last ten minutes. An old copy or an older marker puts those in doubt, and `--undo` restores them from the history |

A path can then be in the question twice, as after `rm -r` and `cp -a`. Undoing only the old copy had left nobody with that file.
A deletion that `sync` saved was not doubted at first: its user chose the moment, and the safe answer would revive what she withdrew just before a restore.
But a script may choose that moment, so [now it is](bugs/deletion-that-sync-saves-in-mid-restore-is-never-questioned.md), until she has gone on working.

## Editing a held copy

The edit was saved over the recorded version, and so over the colleague's text, which its author had never seen. Keeping it held would
leave new work on one disk. So the hold notes which version the copy is, and any change at that path is saved on that one: prose merges, and
the rest is a conflict. A database stays held instead, since its files need not be of one version. A copy that undoes only its user's own work
is still saved over it, or the merge would bring back what she was getting rid of.

## What stays automatic

If the folder and the index [differ in age](ages.md), a restore is a fact. Copies of kept versions are then brought up to date and
missing files fetched, at the first survey only.

## What it cannot tell

A backup that loses its times, and is copied over the folder before its marker or without it, is saved where it undoes only that
person's own work. That is exactly an editor's undo. What it replaces stays in the history.
