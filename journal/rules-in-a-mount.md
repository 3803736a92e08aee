# Ignore rules in a mount

**Problem.** A mount shows every document, also those that its rules name. It saved any change to such a document, since that would otherwise be lost with the device.
So a secret was published if it was written into a colleague's ignored file, or moved over one. Remembering a file's earlier names had closed only one way of that.

| option | why not |
|---|---|
| show no ignored document | A rule for `*.wav` would take recordings out of a view that costs nothing. A folder's rename would leave them behind unseen. |
| refuse writes to one | An editor writes to another name first, and a rule can come later. |
| keep the change here, still tied to its document | Removing or renaming the kept file would then delete or rename the colleague's. |
| **keep written bytes here, and have them only hide the document** | |

**Decision.** Once the rules name a file that was written here, it stands for no document. The space's stays as it is and where it is, even if a rename of it was still unsaved. `status` lists the file, and `travel` refuses.
The version that it would have edited is remembered, so lifting the rule saves an edit and no conflict. A database counts as written if its log is. Changes that bring no bytes are saved as before: a rename, a `chmod` or a deletion.

**Cost.** While the rules are lost or in doubt, edits wait as new files do. A user's own file that she moves over a colleague's is listed until she takes it away.

## A refused rule file

A copy goes on when its `.crannyignore` is refused. New files were held only in a folder made within the hour, so that one `touch` would not stop all work.

| the hold ends when the space's folder | fault |
|---|---|
| has rules at that path | The top nearly always has some, which are not the project's. |
| has rules there from the last hour | The same, more rarely. |
| has the very text that was refused | The mount would have to accept the write to learn it. |
| **has its rule file there saved after the refusal** | Rules that were copied first must be saved once more. |

Now every refusal holds, at the top too, and `status` says how to end it. `sync` waits for a new folder to fill, as the background saves did: 1 s, or up to 15 s during a copy.

## A colleague's file in a folder's place

First the folder stayed, and her file was listed as skipped, as on a disk. Then one editor's backup kept her file out of reach, and `mount-never-saves-a-file-that-replaced-a-folder` failed.
So the ignored files move to `NAME.local-1`. That would take them from under a rule such as `/site/mine.env`, so each remembers its old path, and the rules for both count. So does a file that a read-only device sets aside.
