# A version that has yet to arrive

## The problem

A version names only its parents, and logs are read in any order. A reader with the first and third texts of a file, and not the second, sees a conflict.
[That was chosen](state-as-facts.md#merging), and lasts as long as a store is stale. But if the third text is then deleted or renamed, the first is alone, and took
the file's name. A model's record of real processes showed that once, and a case forces it. It breaks the promise that no file is an ancestor of
the one that it replaces.

Any remedy must leave the catalogue a function of the manifests, and must do no harm if the missing version never comes, as after an erasure or a forgery.

## The options

Only the last was built. The sizes are estimates.

| option | why not |
|---|---|
| A version names its ancestors. | Only a full list is exact: a reader may hold any of them, and one author's versions need not form a line. A bounded list fails for a device that catches up. A thief could also supersede a file with no child for `undo` to find. |
| Hide whatever may be an ancestor. | A true side of a conflict looks the same. It would vanish from the folder, and for good if the gap stays. |
| A manifest waits for its versions' parents, up to some time. | It would hold up revocations in the same log, and closings count on what has been read being applied. It is inexact after the time. |
| The folder waits, as it does before it merges. | A mount, `ls` and links that follow a path would still go back, and so would the folder after the time. |
| **What may be an ancestor never gets the name.** | Chosen. |

## The rule

A missing version's generation is below its child's. A live file may be old if a kept version at its path descends from a missing one whose generation may be above the file's. Such a file ranks
last, and shows only under its conflict name. So the worst that a gap can do is to keep a name from a true side.

The first draft left out "at its path". Then a rename or a deletion that came early renamed the old file on every disk for a moment, for nothing.
It also kept the ranks, so that a new file at that path lost its name to the old one, and neither had it.

A thief can sign a version with a parent that never comes, and any generation. So a save takes a generation that no gap covers, and a user who moves the copy back to its name keeps it there. That is still below the
generation of the version beyond the gap, so it takes no name from that.

## What it costs

The rule reads a document's versions, and a listing must not. So a table says which documents lack a version, and which paths to report when one comes. It decides nothing.
A listing asks once whether that table is empty. A save, a rename and a drop each ask once about their document. The first start of this release reads the catalogue once, to fill the table.
None of this was timed.

## What stays

The needless conflict copy still shows until the missing version comes. A device that merges texts waits 20 s for it.
