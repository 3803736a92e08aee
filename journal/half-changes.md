# Half of a change

A change to several paths could be published or placed in part: its quick half went first, one half
failed, or a kill came between them.

## Order

Holding every deletion until all uploads end would be safe, and would make a deletion wait hours for an
unrelated film. So a removal waits only for what it may depend on (`succession.rs`): its own document's
new place, the change that a conflict copy lost to, anything in the same repository, and a new file
with the same stem. The last two go by names, since nothing else tells that a pack holds loose objects.
Recording the dependency in the manifest would be exact for receivers, but the sender would still have to guess,
and the format would change.

Whatever is in an arrival's way never waits for it, or neither would move. The two go in one job.

## Together or not at all

Changes that name a common path form a knot (`knots.rs`). The engine saves a knot whole or not at all.
Jobs are packed from whole knots, so independent chains no longer share one manifest.

## After a kill

The intent says what was to happen. Whether a file that is not at its path was never placed, or was
placed and then deleted, needs evidence.

| evidence | verdict |
|---|---|
| a note after each rename | a kill comes between the two, and a flush for each file is too slow |
| the file is no longer staged | chosen. The rename itself writes it, in one step |

Absence is dangerous evidence: if wrong, it publishes a deletion. So no staged file is removed while its
intent is open, files are renamed where they used to be linked and unlinked, and a witness file must
still be there with its inode. Without one, a missing file is fetched again. Files that are moved are
taken out under a first intent, and the witness comes with a second, since a user may delete one before its turn.
