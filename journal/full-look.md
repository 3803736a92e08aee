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
