# Fixes that missed a neighbouring input

A tester who wrote none of them tried the fixes of 0.3.0 with about 80 other inputs of the same kinds. Four gaps showed.

| gap | how it showed | choice, and what was rejected |
|---|---|---|
| `recover` asked which admins stay while `cranny run` already saved the folder. After Ctrl-C it refused to run again, and a declined cut-off saved too. | A running admin had the file before the answer was typed. | The recovery questions each other admin in the database, before the device file has its anchor. That reuses the pause for forgotten revocations. Keeping the folder from the daemon would not outlast Ctrl-C. A script is asked nothing, and keeps all admins. |
| An invite from before the upgrade held no `done`. | Its thief got the joiner's file, though the laptop had synced in format 3. | Its maker tells of it at its next pass. One row says which invites are that old. Telling of every unannounced one would race with `invite`, and add puts to every simulated join. |
| `forget --force` deleted a killed mover's [escrow](../escrow.md). | Five of six photos were lost. The refusal before it had spoken only of the revocation. | `forget` and `travel` look at the directory, which needs no store, and name the loss. Putting the blobs back needs the stores, which `--force` and `--offline` do without. |
| `check --repair` put blobs back under the label of control objects, so a replay did not count that put as a blob's. | By reading the callers of `put_back`. | Its caller gives the label. |

A link that ended in every run with a removed store looked like a fifth. It lay on that store alone, as the manual says it may.
