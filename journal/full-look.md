# The full look

## The problem

[Bundles](bundles.md) kept `done` flat, because a move passed over the names that had been deleted earlier, on an admin's attestation. Stores, repairs and sleeping helpers all put such names back,
and live keys then read documents after `done`.

## The options

Virtual time, one seed each, by the command below. The first row is from [the trial of bundles](bundles.md).

```sh
cranny-lab census --seed 1 --devices 8 --writers 8 --rate 20 --bytes 1000 --revocations 1 --warm-up 1s --calm 305s --loaded 100000
```

| after 100,000 small saves | `done` | requests meanwhile | in the 305 s before |
|---|---:|---:|---:|
| no bundles | 50.5 s | 2,314,000 | |
| bundles and attestations | 17.4 s | 169,000 | 1,067,000 |
| bundles, and a look at every name | 32.3 s | 1,143,000 | 718,000 |

Random samples were not built: they miss a few objects however they are drawn.

A member's names could have ended at its bundling, so that each `done` paid only for the saves since the last. That holds if every device puts through the gate. A helper that still runs 0.3.0
does not, and may have put members into a later epoch long ago. So the look asks for them in every epoch that receives moves. Each later `done` takes a get on each store for each member that is kept.

## Why not the gate alone

The gate reads the putter's own rows, and a lease proves only that no newer epoch has begun. A bundling or a compaction begins none. So a stale device can always put a blob that is no longer kept, and
what makes `done` true is that the look does not depend on whether it is.

## Wrong guesses

- Asking for the greater of an upload's reserved and finished counts seemed free. It lets a thief buy 262,144 names with a few bytes, so only empty large uploads get it, within a bound for each device.
- Two simulator tests that remove a safeguard stopped failing. In one the look had made up for it. In the other, the broken promise had always depended on a bystander's timing under one seed.

## Finer rules of the look

[The design](../docs/design/revocation.md) has the main path. These details were moved from that page.

The admin's part:

- It deletes the markers, waits S, and reads that back. It then makes the *full look*: it asks each store for every name that the job's epochs
  may have had. That includes what was archived, bundled or freed. The entry after each log's end is asked for during the wait, since nobody has deleted it. It sweeps any store that serves one, and then reads back what was served.
- If the job leaves a single store, the helpers delete only there. The admin first empties the others, reading each
  blob's new copy just before, and keeps until then a pickup that the remaining store opens.
- With several stores, it reads the leavers' shares back with the markers.
- It asks for the newest commit, and beside the full look for each of its own grants that leads out of those epochs. If any is gone, it puts that back, waits out a drain, and looks again.
  Above 32 grants it reads them during the move, S after it has raised its [count](../docs/design/repair.md#stores-that-go-back) on each home, and again only if a count has gone back.
- On a sole store it also asks for the ends of the logs and the shares that it has deleted.
- It reads the archive, and writes it anew from its own database if any is gone.
- It asks for every name in the pieces of earlier jobs that rest on a leaver's word. Each job's last manifest
  says which those are. An epoch that it has itself closed and looked at rests on nobody's word. After an admin it asks for all the others, once for each epoch, measures the logs, and tries the
  stores that others have declared destroyed. Above 16 devices, each of several running admins makes that look at rest, a drain's time
  after an epoch is emptied, and first reads on in its logs.
- It tries whether each store can list or undelete, and records a new power by a rotation.

If the last report comes over S after all that, it first asks for the markers again, and starts over if one shows. So it does once a report is 30 s later than the look.
Once every piece is read back, and S + E after the commit, it publishes that the epochs are empty (I8).
A revocation is `done` when every epoch whose key
the device could obtain is empty, its shares are gone from every home store, and no credential that it
held can list or undelete. A later revocation's job has only to move what landed in the epochs between.
The manifest that ends the job tells of the full look in a remark. Release 0.3.0 took a sample and makes no such remark, so an admin makes the look for its moves, and `done` waits for that.
An admin that asked for the revocation repeats the look if another has finished the move, and asks for each earlier epoch that has not had its look at 16 minutes there. If no closing holds those epochs, it rotates first.
If another admin's later job ends before its own, its own look does not stand for the later epochs.

A put may land after all that. So if `done` still waits for anything when the job ends, or that is over 30 s after the look, the admin that asked for it makes the look again once nothing else is left.
It then reads its counts and asks for the earlier epochs' markers, which show an older backup. So does a job whose look has taken over 10 s.
It also does so whenever its user repeats `revoke`, on the stores that answer. Besides, the admin looks for the commits again after 10 s and at doubling ages. Every admin repeats the full look 16 minutes after it has learnt
that an epoch is empty. If only the wall clock shows that time, it looks once more after as long again, and a clock that goes back starts the wait anew.
Such looks never end, and each waits eight times as long as the last. Until the first of them, every later `done` asks for that epoch's names too. It does so from S after the request, beside the other steps, and again if those take over two minutes.
When a helper is revoked later, each admin withdraws the `done` that rests on its pieces, and asks for those at once. When an
admin is, every device withdraws the `done` that it had vouched for, until its own move is over.
