# The age of a folder

A folder and its index can each go back alone: they may be on two disks, or in two backups. Their
differences were then published as the user's changes.

## Options

| option | why not |
|---|---|
| never publish bytes that a superseded version had | a user could not put an old version back, and a missing file has no bytes to judge |
| notice that the marker has a new inode | a whole disk that is restored has one too, and its user's changes must be kept. A snapshot keeps the inode |
| compare the tally with the index | it is never flushed, and lags, so a kill would look like a restore |
| a counter in both | two histories that start from one backup reach the same numbers |

So both hold a drawn value. To change it, the index first accepts the old and the new, then the folder
takes the new, and then the index drops the old. A kill at any point leaves them agreeing. It changes
between seeing a file and recording it, and between noting an intent and touching files. Any copy of
either that still passes therefore knows all that the other does.

The change is a step of its own, and no part of the commit. A save's records are committed by the
engine, under its lock, and jobs overlap.

## Adoption

Records whose files are untouched stay, and the rest go. A file that is a copy of some kept version gets
that version's record, and is then treated like any file that is behind. Before, it was replaced on a
verdict that lived only as long as the adoption.

A version's time is normally required too, since a user may write old bytes on purpose. In a folder that
is a copy it is not: `cp -r` keeps no times. The age file holds its own inode, which tells a copy. If the
history no longer has every version, a copy's unexplained files from before its last dating are held.

## A copy of the index's age

A fresh backup has the index's age, but may be only half there, and nothing says when a restore ends. What it may have done is
[held](holds.md). A marker counts as a copy only if it was born after its last dating, since FAT gives new inodes at every mount.

## Wrong guesses

The random test of mishaps found each of these within its first 300 seeds.

- That an adoption could keep the folder's age. Other copies have that age too, and one of them then
  passed for a folder with the kept records. It deleted a file.
- That the age file's directory needed a flush only from the run that created it. That run may be killed first.
- That equal bytes settle it. A restored file kept the permissions of an older version for good.
- That an empty folder with no document is the user's. A killed job may have left it, and a restored
  index has no intent that says so.
