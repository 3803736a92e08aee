# Two files, one document

## The problem

The sides of a conflict are live versions of one document. When a user renamed one, it stayed that: two files with one
id. Merges, restores and links each go by the id, and each took one file for the other in its own way. Spaces hold such
pairs already, devices on the earlier releases go on making them, and the stored format was not to change.

## The options

1. **Tell the files apart whenever the history is read.** No data changes. But every reader must do it, for ever, and
   an older device still merges the two or shows the wrong one through a link.
2. **Give the id in the catalogue, as manifests are applied.** The result would depend on which ancestors compaction
   had dropped, so devices with the same manifests could differ.
3. **Write the parting down**, as a new document and a deletion of the side. Every release understands that.

We took the third, with as much of the first as the pairs at rest need.

## How it works

The new document is an *offshoot*. Its id is a hash of the version that leaves, so two devices that part one version
make twins, and `history` can find where it came from. A change to the old version is moved to the offshoot, as it is
past a repack. Without that, an autosave under way would conflict with its own earlier draft.

- A conflict copy is parted by the save that renames or edits it.
- Any other pair is parted where merges are made, by the author of the side that leaves, when either is next changed.
- `share` parts a pair first. A document with an open link is otherwise left whole, as the link may follow either side.

A merge used to compare each side's end with the base. It now asks what was *done* on a side that the other has not
seen: an edit, a rename, a change of permissions. That keeps old pairs apart, and it also settles crossed merges, which
have no single base.

## What we did not do

- **Merge prose that was edited on one side, and edited and renamed on the other.** The history cannot tell that from a
  conflict copy that an older device renamed, and a wrong guess removes a file. It is listed as a clash.
- **Mark a version as "moved over", for keepers to judge.** Compaction would drop the mark. A moved file keeps its own
  document instead, and `history` joins the two.

## A wrong guess

We first listed a clash only if the disk did not yet hold the other side. The test failed at once: the other side is
fetched in the same round that saves this one. It now also counts if the rename was known before this side began.
