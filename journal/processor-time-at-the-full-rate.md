# Processor time at the full rate

The storm of 2,000 fits 32 cores at about 0.9% of a core for each device, and the aim was 0.6%. **A device took 1.45% and takes 1.35%, so both are missed.**
Nothing in the profile is large. News alone costs about 0.55%, so the aim needs a device that does not index most saves.

## Two measures

```sh
cranny-lab trace storm --seed 520101 --devices 1100 --absent 900 --writers 500 --rate 50 --megabytes 1000 --seconds 110 | cranny-lab replay - --dir /dev/shm
cranny-lab readers --seed 11 --dir /dev/shm
```

The storm has the full rate and roster on a machine with room. Each of its devices follows twice the usual saves, and moves about the usual bytes.

`readers` takes one core for 100 s. Six real engines read on the real database, on virtual time. 500 stand-ins sign and put 50 saves a second, and a writer is revoked every 27 s.
It leaves out the folder and the store client, and its caches are warm: a signature takes 15 µs there and 22 in the storm. Its clock adds about 5 µs to a save.

## Where the time goes

Each column is one storm on a quiet machine of 32 cores, in a release build with frame pointers, under `perf`. The second is 70ce5948 with only the changes below.

| | 70ce5948 | after |
|---|---:|---:|
| **of a core, for each device** | **1.45%** | **1.35%** |
| memory for each device | 16.6 MB | 18.6 MB |
| `done`: median; worst | 27.7; 33.3 s | 30.4; 38.6 s |
| seconds that the machine's cores waited for its host | 87 | 457 |
| *core-seconds of all devices* | 1,800 | 1,690 |
| accepting news, with closings and what both write | 671 | 644 |
| signatures, which did not change | 149 | 162 |
| SQLite, wherever it is called | 211 | 162 |
| folds under accepting, closings and placing files | 97 | under 45 |
| notices and upkeep | 43 | under 24 |
| page faults | 81 | 71 |

The second run had a busier host, and its signatures took 8% longer. So the gain is 7% as measured, and 14% if all else slowed as much. One run each does not show whether `done` changed.
Nothing was late or lost in either.

Of the first run, the store client was 13%, allocation 10%, movers 8%, the folder 6%, waking threads 4% and looking for grants 4%.

## What each change gains

| change | gain |
|---|---|
| bcc81b45: a fold leaves manifests in the overlay, and begins the next journal with them. The allowance is drawn from 4 to 6 MB, in place of 3 MB for all. | About 3% of a device, in folds. It costs 2 MB of memory, and the journal may hold 12 MB in place of 6. |
| 4da8178f: notices list only the owner's devices, and upkeep reads only the views that exist. A process trims its heap every 8 s at most. Closings leave unchanged log lengths alone. | About 2%. A closing's rows no longer grow with the closed epochs, which `work.rs` checks. |

These are the microseconds for a save in `readers`, with the three builds side by side on a busy machine. Readers that relayed are left out.

| build | in the background, seeds 11; 12; 13 | with a user, seeds 12; 13 |
|---|---|---|
| before | 78 to 81; 75 to 81; 72 to 74 | 92; 85 |
| after | 65 to 71; 73 to 77; 59 to 66 | 89; 85 |
| after, with `--profile dist` | 61 to 71; 72; 61 to 65 | 84; 85 |

The first two have frame pointers. So `dist` saves a reader about 2%, and not the fifth that it saves elsewhere.

## What was not built

Each gain is an estimate from the profile, as a share of a device.

| option | gain | why not |
|---|---:|---|
| Check only each author's last signature in a poll, since it names the others by hash | 4% | A hash does not cover the signature. A relay could spoil those, and nobody could forward the manifests. |
| Keep authors' keys decompressed | 1.5% | It takes a batch verifier of our own. |
| One row for a poll's chains, cursors and dates | 2% | Earlier releases would open that home with lower heads. |
| Journal the entries alone, and derive the rows after a crash | 3% | A placed file makes five commits, and each would have to write the derived rows first. |
| Sealed files in place of SQLCipher | 7% | It is a new way to lose data. |

## Wrong guesses

- I expected a few large parts. A save is 11 rows and 1.3 kB, and no step of accepting it takes over a fifth of a reader's time.
- I expected the scans of manifests to go. They fell only from 50 to 35 core-seconds, and still read runs. Probably those hold the manifests that a device read as it joined, whose removals now wait longer for a fold.
- `readers` hides that cost, and shows almost no gain for a reader with a user. Use it for the path of one manifest, and a storm for the database.
- A storm of 160 with the full rate is no model. Its desks are so busy that the folder and its thread pool take a third of the time.

## Next

1. Fold the manifests' table once a closing has removed most of its stored rows. That should save 2%, all of it at closings.
2. Index only the paths that a device follows, and keep the others' records as they arrived until something asks. That is the only large part left: about a quarter of a device.
   The index is no function of the entries alone. A deletion has no path, and bundles and drops must meet their uploads in order.
3. Send fewer requests. Each costs the stores too, and a followed file opens a connection of its own.

## Two false forks

77e7953b fixes two orders in which a reader noted a fork of an honest chain. It then distrusted that writer as a carrier for good, and published its manifests again. No data was lost.

| order | fix |
|---|---|
| With three epochs open, a closing archived a carried manifest. Its own log showed it only afterwards. | A reader remembers what it read as carried until that log closes. One that took it from a page notes no fork while the author's later log is unread. |
| A page raised a head, and left no row. News brought the same manifest before the closing was finished. | A number that only such pages have taken is no fork, if the closer read that far. |

In both, a manifest that brings a version or a device which the archive lacked is still a fork. One that brings neither is applied, and no longer called one.
Raising the log's closed length past the carried entry would have been simpler. But readers would then skip a twin's entry at that position.
