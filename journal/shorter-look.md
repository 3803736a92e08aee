# A shorter look at the end of a move

## The problem

From the markers' deletion to `done` took 5.1 s in the first of five revocations and 8.6 s in the last. S is 3 s of that. The growth was [the look at earlier epochs](recent-epochs.md).

```sh
CRANNY_LOG=info cranny-lab census --seed 7 --devices 70 --absent 1930 --writers 30 --rate 50 --bytes 9000 --stores 100 \
  --latency 40ms --p99 300ms --warm-up 60s --calm 15s --revocations 5 --gap 27s
```

That is virtual time, one seed, and processor time is free there. The changes were measured together, since each build took minutes. So the gains of single changes below are estimates.

| seconds from the markers' deletion to `done` | first | second | third | fourth | fifth |
|---|---:|---:|---:|---:|---:|
| at ecf28a29 | 5.1 | 6.1 | 6.7 | 7.5 | 8.6 |
| with earlier epochs asked for early, and the first two changes below | 4.7 | 5.0 | 5.3 | 4.8 | 5.6 |
| with all of them, and [the changes to moves](../docs/design/revocation.md#move) | 4.6 | 4.0 | 4.0 | 4.0 | 4.0 |

With S = 0 and 40 devices running it took 1.8 and 1.2 s. Real processes on a busy machine took 4.2 to 8.0 s with 14 devices. The look's rate on quiet real processes was not measured.

The floor is S and the list. That has five places for each blob and three for each log entry, by estimate 45,000 in the fifth revocation. A home has about 3,000 of them, and takes 256 at a time. So the floor is about 3.7 s.

## What changed

| what | why it was slow | estimated gain |
|---|---|---:|
| A large space's grants are read during the move, between a raise of the counts and their last reading. | A held grant has two names on three homes, read in turn: 12,000 gets in the queue of the look. | 1 s |
| The entry after each log's end is asked for during the wait of S. | 6,000 more in that queue. Nobody has deleted them, so they need no wait. | 0.5 s |
| Each store's list has its own pace, in proportion to its length. | The homes' lists went on alone after the others. And every request took one lock that a hundred tasks shared. | 0.5 s |
| That pace has a floor, which grows with the roster. | Two slow renewals narrowed it sixteenfold for good. On a machine with four times more work than cores, a look took 25 to 30 s. | only under overload |
| An admin's own look is its evidence for an epoch that it closed itself. | It asked again at rest, and for each lost helper's pieces. | 1 s if a helper is lost |
| An admin repeats another's look beside its own later job. | It waited for that job. | that job |

`hearsay.rs` and vacating had loops of their own for a whole epoch's names. They now use the crate's look.

## An idle `sync`

It asked for a marker, a commit and a share of every revocation. Beyond the latest eight it now does so hourly, as a running admin does. The count still shows at once a store that was replaced or overwritten.
The price is a backup that is copied on top and replaces nothing: `sync` can take an hour to find it. `done` still asks for all.

| requests of the real program, on one store | after 5 revocations | 12 | 30 |
|---|---:|---:|---:|
| at ecf28a29 | 33 | 62 | 118 |
| now, but for the first `sync` in each hour | 33 | 50 | 52 |

Canaries that live through runs of 16, 32 and more epochs would find that too, with a few gets. They are new stored objects, and were not built.

## Not built

- **Asking during the wait of S, and again only for what shows.** A store can go back just before the markers are deleted, and answer "not found" for S more. Nothing would show it.
- **Asking for each piece S after its deletion.** That is sound with a raise of the count on every store for each batch. The helpers end within 3 s of one another, so it would gain under a second.
- **Opening connections beforehand.** The homes' are busy during the wait now. For the others it would gain two round trips, once. Connecting and closing took 5% of two admins' processor time.
- **A second revoker's look beside the first's.** It still follows the news that the job has ended, which took about 3.5 s more on a busy machine. It could begin once it sees the markers gone.

## Wrong guesses

- Dating a look before its sweeps let a thief make every look old, and its `done` took over 200 s. A look that repeats another is now dated after its sweeps.
- The list of names seemed costly, at a hundred hashes for each blob. In a profile all hashing was under 3%. The cost of a get is mostly the kernel's.

## Next

In a stream of revocations each one asks for every epoch of the last 16 minutes, and each epoch has five places for every blob. Twenty make about 600,000 gets for each admin that revokes.
Only a proof that an epoch received no moves would shorten that. A later job's last look also repeats the epochs that an earlier one has emptied meanwhile.
