# A second reading of overlapping moves

A model that wrote none of it read a59db73c, 20f12221, 473f94c6, 4565dd25, 7174fb99, aaae53c1, 01458576, 2a0b98be and 71bebaf3, for code that decides, waits, and acts on the old decision.
**It found one false `done`, and no loss.**

## The false `done`

An admin that asked for a revocation makes its own look, since the admin that ended the move may be stolen too. It knows what it has looked at from its own `SeenEmpty` remark.
That remark named the newest of all *emptied* epochs, which was right while jobs ended in order.

1. Ana's job for the first device is slow to end.
2. Ben's job for the second begins beside it, and ends first. Ana has asked for that revocation too, and begins her own look.
3. Her job ends. Its remark names Ben's epoch, which she has not asked for, and she says `done` of the second device.

The remark now leaves out the later epochs, unless she has looked at those already. Leaving the whole remark out would also be safe, and would cost the first `done` another look.
Without the fix, the simulator's checker fails `crews::the_late_end_of_an_earlier_job_does_not_stand_for_a_look_at_later_epochs`.
So does the cracker in the case `late-end-of-a-move-stands-for-a-later-look`: it fetches a blob after her `done`.

## Forced on the real programs

Each run has four stores with S = 1 s, two admins, three helpers, and over 200 blobs that no folder holds. It fails unless the second job begins before the first has ended.
The cracker runs with the lost device's live keys after each `done`, and at the end. Then the kit must get every file with all devices killed. All passed.

| order of events | case |
|---|---|
| Two helpers are frozen as they delete. One wakes as the second job begins, and one after both are `done`. | `movers-sleep-through-overlapping-moves` |
| The first revoker is killed as the second job begins, and one of the oldest blobs is back. | `first-revoker-dies-as-a-later-move-begins` |
| All stores go back to the middle of the first move while the second deletes. | `stores-go-back-during-overlapping-moves` |
| The same for one store, and for all stores with a backup from before both. | run once each, and not kept |
| All stores go back, a frozen helper's deletions land, and it wakes after both `done`s. | `frozen-mover-holds-last-copies-past-two-dones` |

Two first versions proved less than they seemed to. With 220 files saved at once there were 33 blobs, so no crew formed and no jobs overlapped.
And stale answers let other helpers rescue what the frozen one had deleted. The cases now check their own setting.

## Read, and not forced

| change | why it holds |
|---|---|
| A later job's helpers delete only in the later epochs | They still fetch from all, and its look asks for all. `Swept` decides only who does the work. |
| Two admins sweep at once, each with other `leaving` epochs | The gate counts copies only upward, and each deletion has its own deposit. |
| The gate asks again for stale pieces | It still needs a whole blob with its signed hash, from outside the job's epochs. |
| A running admin does not wait for its escrow | The files stay on its disk until they are read back. `travel` and `forget` wait for them. |
| Grants are read early | The count is raised first and read last. A grant that had to be put back has all of them read again. |
| Logs are measured during the wait of S | A backup with an entry beyond a log's end has the earlier entries too, which are asked for after S. |
| `note_seen` | It takes only epochs that this admin had drained before the look, and an heir's closing is no such drain. |
| Names end with a vault or a bundle | Neither `common_until` nor `end_of_names` ends them at an epoch that receives moves. |

Not forced here: a vault or bundles under overlapping jobs, a routine move that is replaced, and a space with over 32 grants. Only the simulator's tests reach those.

## What the speed has cost

- A put that lands in an earlier epoch between the early look and `done` is found only by a later look. That gap is up to two minutes. It used to end with the move's last look.
- A backup that is copied on top of a store, and is more than eight emptied epochs old, can go unnoticed by `sync` for an hour. A repeated `revoke` finds it at once.

The next reader should first give the random scenarios two admins that revoke at once, with both asking for the same device. The bug needed exactly that.
