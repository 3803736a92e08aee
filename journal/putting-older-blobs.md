# When an older blob may enter an epoch

## The problem

A vaulting ends an upload's common names: no later move or look asks for them. A device that has not heard of it can still put the blob in the next epoch, where it then outlasts every `done`.
Only the order of the code kept that from happening. Movers began after the closing, and copying ahead skipped spaces with a vault. A review found it by reading, while weighing earlier puts and an end to bundled files' names.

## The options

| rule | verdict |
|---|---|
| No older blob enters an epoch until its putter has applied the closing below it. | Not built. A put needs the newest epoch, and a drain takes 7 s. So revocations that come more often leave no moment for any put. It would also deadlock an admin that must carry a manifest, and copy its blobs, before it may close. |
| The same, and admins hold the next rotation back for the move. | It would leave a lost device with the newest key for longer. |
| **The put needs a saved `Copied`, or the closing of each earlier epoch that receives no moves.** | Chosen. A vaulting counts only in such an epoch, and every epoch that a revocation begins receives moves. So a move never waits for a later closing than its own. |

The rule covers every upload in a space with a vault, and small ones in any space, since a bundle may take those. `common_until` now checks the epoch of a vaulting itself, in place of trusting the lender to have chosen it.

## A wrong guess

That a woken repair needs the wait too. It saves a `Copied` before its put, and that record makes the upload common again. The gate now demands that record, where it was the caller's habit.
Whatever ends a bundled file's names must go on asking for the epochs that a `Copied` names.

## Tests

`races/lending/older_blobs.rs` has a mover and a repair that have not heard of a vaulting. Without the rule, each ends in a `done` whose keys open the blob. The cracker needed no change: it asks for every blob that it has heard of, under every key that it holds.
A third test revokes a device every 4 s, fourteen times, and demands the first `done` before the last request.
