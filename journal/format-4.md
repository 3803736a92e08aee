# Format 4, entered unasked

## The problem

Release 0.3.0 can delete a file's last copy, lets a stolen admin have the vault emptied, and says `done` after a sample. It writes
format 3, as its successor did, so nothing stopped it, and every fix had to hold beside a program that lacked it. A space of format 2
stayed there until somebody ran `upgrade`, and lacked seven protections meanwhile.

## Options

| question | option | outcome |
|---|---|---|
| who raises the format | an admin's user, as before | A warning in the changelog does not prevent a loss. |
| | **the first updated admin, unasked** | Colleagues who have not updated stop, say why, and keep their changes. |
| an updated member until then | it queues its writes | Tried for format 1, and failed: see [that upgrade](upgrade.md). |
| | **it saves and cuts off in the older format** | The writers of formats 2 and 3 that a member needs stay. |
| when an admin rotates for it | whenever the format is old | On full stores the ballot fails, and `sync` waits for it until its time runs out. A record that is decided and cannot be published also stops saves. |
| | **after a trial put of 32 KiB and 2 KiB for each device, and not before its own requests to revoke are stated** | A revocation needs a rotation anyway, and every rotation raises the format. |
| how tests get an older space | a founding in an older format, and a call that raises it | The call would be a path that no user takes. |
| | **`Env::newest_format`** | A simulated device is updated by a restart, as a real one is. |

Older programs needed no change: each takes a grant of an unknown format for one whose only home is `upgrade-cranny`.

## Checks

`updated-admin-raises-the-format-unasked` runs four earlier programs through the upgrade, and
`upgrade-waits-for-room-and-for-a-cut-off` does so on full stores.

Eight cases went. Six repeated a case of the newest format with an updated admin in format 2, and two had an old admin or member at work
beside an updated admin. Neither can happen any more.

## What is left

- The writers that serve only format 2 are still there (`state/wrapped.rs`, `upgrade/note_paths.rs`), and about 75 places test the format. An updated member still needs some of them until an admin is updated, so each must be judged.
- A home's version is not raised. So 0.3.0 opens a home that has used format 4, saves nothing, and calls its database damaged. Raising it gives 0.3.0 the right words, but by reading 0.2.0 would then call the device file damaged.
- Format 4 has no fixture or frozen vector yet. The last program of format 3 has two fixtures, `v3-last` and `v3-last-lent`.
