# Earlier figures: format 2, and format 3 while it was built

These were measured at the commits that they name. [Performance](../docs/reference/performance.md) has today's.

Stores are stand-in processes with real sockets, 40 ms of latency at the median and 300 ms at p99, and answers
up to S = 3 s stale, unless a row says otherwise. Every replay also checks every promise, and
[Promises](../docs/reference/promises.md) defines the measures. The figures are from development builds on virtual machines with
8 AMD EPYC cores and **disks in memory**, unless a section says otherwise. They were measured on the second release, but for
[what has changed since](#since-the-second-release).

## The storm

200 devices run the real engine over 12 stores. For 150 s they save about five times a second, and five devices
are revoked, among them an admin. Cells give the range over the runs.

```sh
cranny-lab trace storm --seed 5 --devices 200 --stores 12 --seconds 150 | cranny-lab replay - --dir /dev/shm
```

The first three rows take turns with 2dfd085, the last of format 1: three runs each of `--release` builds (this one at
dcc7789), side by side on one machine of 32 cores. The other rows are of 81a4f0c and, at 350 ms, 43c4d9f.

| case | `done`, worst | format 1 | `cut off`, worst | format 1 |
|---|---|---|---|---|
| as above | 24.6 to 24.9 s | 34.6 to 35.5 s | 5.1 to 5.2 s | 5.1 to 5.2 s |
| `--stale 0` | 11.3 to 11.6 s | 19.4 to 21.1 s | 2.1 to 2.2 s | 2.1 to 2.3 s |
| `storm-admin`: the revoker is killed | **65 to 71 s** | 44 to 53 s | 7.0 to 8.5 s | 6.2 to 9.4 s |
| `--latency-ms 150 1500`, two runs | 49 to 52 s | 105 to 128 s | 7.4 to 7.7 s | 8.0 to 9.0 s |
| 100 devices, 350 ms links, S = 7 s, one run | 158 s | 341 s | 13.7 s | 18.0 s |
| `storm-twenty`, one run | 27 s | 82 s | 5.2 s | 5.2 s |

No promise broke in format 2. [The journal](time-to-done.md) says where the time goes.

- **On 350 ms links** a change of keys takes as long as the 27 s between revocations, so they queue. The first took 80 s.

The full storm of 2,000 devices fits one machine's memory, at 97 GB with its disks, but [overloads 32 cores](storm-on-one-machine.md).
In one run, `done` then took **40 to 99 s**, and 1.4 of 26 million sightings were late. No other promise broke.
That build widened its moves [sooner than this one](changes-taken-out.md).
[On many machines](#thousands-of-devices) its first revocation took 43 s.

## Since the second release

Three runs of development builds on a quiet machine of 32 cores, with `--seconds 100`, so that a revocation comes every 18 s.
Nothing was lost or late.

| 200 devices | `done`, worst | version 0.2.0 | `cut off`, worst | save to seen at p99: attentive; background | requests a second for each device |
|---|---|---|---|---|---|
| `storm` | 21 to 25 s | 30 to 34 s | 5.1 s | 11; 18 s | 13 to 14 |
| `--stale 0` | 11 to 12 s | 13 to 14 s | 2.2 s | 4; 19 s | 11 to 12 |
| `storm-admin` | 27 to 34 s | 33 to 60 s | 6.3 to 8.9 s | 17; 18 s | 13 to 14 |

Files are [later under a rate limit](bugs/files-are-later-under-a-rate-limit.md) than they were.

## Under faults

The real `cranny` program, a `--release` build of c4d3020, once for each trace, with up to eight side by side on one machine.
The storms are cut to 20 devices, or 64 and 84 for `storm-twenty` and `storm-forty`.

```sh
cranny-lab trace NAME --seed 64109 | cranny-lab replay - --program cranny
```

| trace | breaches | save to file: median, p99 | `cut off`, worst | `done`, worst |
|---|---|---|---|---|
| `faults` | none | 3.2, 16.1 s | 5.2 s | 119 s |
| `compact-faults` | none | 2.8, 10.9 s | 14.5 s | 51 s |
| `lost-disks` | none | 2.9, 9.7 s | 5.2 s | 39 s |
| `change-stores` | none | 3.1, 8.6 s | 5.2 s | 58 s |
| `recovery` | none | 3.2, 10.6 s | 5.3 s | 81 s |
| `silent-stores` | none | 2.7, 8.0 s | 5.3 s | 98 s |
| `busy-stores` | none | 2.6, 18.5 s | 5.1 s | 43 s |
| `full-stores` | none | 3.0, 61.4 s | 5.4 s | 75 s |
| `come-and-go` | none | 2.5, 6.2 s | 5.2 s | 21 s |
| `storm-relays` | none | 3.6, 14.9 s | 5.5 s | 84 s |
| `storm-admin`: the revoker is killed | none | 3.8, 43.2 s | 11.5 s | 63 s |
| `storm-midway`: the revoker is down for 45 s | none | 3.1, 8.9 s | 54.9 s | 81 s |
| `rationed-store` | **35 files late** | 26.2, 47.7 s | 13.3 s | 122 s |
| `upgrade` | **one false `SAFE`, from the first release** | 3.3, 11.6 s | 5.3 s | 91 s |

Nine more traces held.

- **`rationed-store`.** See [a store that limits requests](#a-store-that-limits-requests).
- **`upgrade`.** A device that had not upgraded yet called an edit saved 3 s early. No upgraded device did.

The 30 s promise runs from the stores' acknowledgement, so a wait from the user's save can pass it, as while the stores
are full. `cut off` waits for its revoker, which these traces also kill, freeze and disconnect. `done` waits for every store.

## The wait for news

The storm above, with one run for each figure unless a range is given. The 30 s promise runs from the stores'
acknowledgement, and a user also waits for the save itself. Format 1 ran on the same machines.

| case | save to seen: median; p99 | from the acknowledgement | late | requests a second: mean; one device that does not write | format 1: save to seen; late; mean requests |
|---|---|---|---|---|---|
| the storm, 3 runs | 2.7 to 2.9 s; 9.2 to 10.4 s | 2.1 s; 5.1 to 5.4 s | 0 | 11; 5.5 to 6.3 | 6.6 to 6.8 s; 12.2 to 12.6 s; 0; 6 |
| S = 0, 2 runs | 2.1 to 2.4 s; 5.1 to 7.3 s | 1.6 to 1.8 s; 4.1 to 6.0 s | 0 | 7.6 to 11; 3.9 to 12 | 4.7 s; 8.6 s; 0; 5.3 |
| a home store silent for 37 s | 2.8 s; 10.6 s | 2.1 s; 5.3 s | 0 | 11; 15 | |
| `storm-relays`: all killed three times | 3.3 s; 14.0 s | 2.5 s; 9.8 s | 0 | 14; 9.2 | 6.8 s; 14.0 s; 0; 6.1 |
| 150 ms links, 1.5 s at p99 | 7.7 s; 22 s | 5.2 s; 9.6 s | 0 | 10.5; 7.8 | |
| 100 devices, 350 ms links, 4 s at p99, S = 7 s | **27 s; 103 s** | 6.2 s; 13.5 s | 0 | 15; 18 | 13 s; 28 s; 7; 62 |
| `faults`, 40 devices, 150 ms links | 11 s; 36 s | 5.7 s; 18.5 s | **40** | 37 | 13 s; 34 s; 102; 18 |

A file is in its folder within 0.4 s of being seen, at p99. Through a relay the floor is about 1 s.

- **The p99** is made of saves that wait while admins agree on new keys. On the 350 ms links, with a revocation every
  27 s, the median save waits 21 s.
- **Requests.** A reader makes 3.5 a second on virtual time, and each change of keys adds about 40. The mean includes
  the relays, which read recent writers every 1.5 s. On long links, leases and bulletins alone take about 6.
- **`faults`** takes a second home store out soon after one has lost its disk, and a device then has no quorum. The late
  writes that were looked at span such a time, and the longest took 31.5 s.

### A store that limits requests

`rationed-store` has eight devices on one store that serves ten requests a second. They save 22 to 38 times in 150 s,
most of them fetch each file, and one is revoked. **The promise does not hold there.**

| real program | late files | save to file: median; p99 | `cut off` |
|---|---|---|---|
| six seeds | 0, 5, 10, 13, 30 and 37 | 15 to 29 s; 41 to 95 s | 10 to 22 s |
| format 1, three seeds | 4 to 16, as few saves got through | 53 to 64 s; 114 to 144 s | 68 to 71 s |

On virtual time, a save every 5 s takes 6.5 requests a second, and each file arrives within 25 s. A revocation adds about
250 requests. Among such saves it makes up to a quarter of the files late, by up to 33 s. A burst of saves does the same.

### Commands

A command that only reads what the device knows does not wait for the stores' staleness. These wait S once: `create`,
`sync`, `share`, `unshare` and `signpost`, and any command before it says that a file or device does not exist.

### A card

`cranny card use` cuts a device off from 30 spaces in 6.1 to 6.8 s, where S + L is 5 s. That is three runs of `tests/cases/cards/card-cuts-off-in-thirty-spaces.py`, with a debug build on a busy 32-core machine.

## Requests

One seed each on virtual time, with S = 3 s. Nothing was late. [The journal](attention.md) has each change by itself.

```sh
cranny-lab census --devices 100 --writers 100 --rate 0.014 --revocations 0 --warm-up 400s --calm 1000s
```

| space | requests a second for each device | save to seen, median and p99: attentive | in the background |
|---|---|---|---|
| 4, 14, 36, 100 and 300 devices that each save once in two hours | 0.3, 0.6, 0.5, 0.8, 1.1 | 2 s; 5 s | 9 to 11 s; 22 s |
| 200 devices, of which 50 save five times a second | 4.1; a reader 1.6 | 2 s; 8.5 s through two revocations | 9 s; 18 s |
| three who save every 5 s on one store, with S = 0 | 3.7 | 1 s; 1.9 s | |

On real processes, 600 devices of the cooperative made 0.69 gets a second each, and all 30 spaces kept every promise. That is one run of
`cranny-lab cooperative --devices 600 --seed 7 --stores 9 --ramp 60s --rest 200s --together 180s --revoking 0`.

## An old space

On virtual time, where bytes cost nothing, `done` took 17.4 s after 10,000 small saves and 17.7 s after 100,000. A million single saves were not measured.
On 14 real devices, with files loaded in batches and then 7,000 saves, it took 26 s with 100,000 files and 33 s with a million. With 750,000 vaulted files and 24,000 saves it took 18 s. Those are
[one run each](bundles.md#what-it-gains). [Bundling](bundles.md) costs about 45 requests for each save, or $15 a million.

```sh
cranny-lab census --devices 8 --writers 8 --rate 20 --bytes 1000 --revocations 1 --warm-up 1s --calm 305s --loaded 100000
```

## Thousands of devices

**These runs lose nothing and give no false answer, but they break the 30 s promise.** Each is one run of a
`--release` build on **real disks**: 100 stores on three machines of 6 cores, and 2,000 devices, ten to a process, on
eight machines of 8 cores. The admins and the crackers have a ninth to themselves, which makes the run easier.

```sh
cranny-lab trace storm --seed 1 > "$DIR/trace"     # or storm-twenty --seed 5
crates/lab/scripts/sites "$DIR" STEP               # its header lists the steps for each machine
```

The runs took those steps with `--devices-per-process 10`. In the first, the machines lie in three sites, 30, 80 and
100 ms apart. One site is cut off for 45 s, and another's stores lose power for 30 s.

| measure | target | `storm` on three sites, at 50e9adc | `storm-twenty`, at 0b24273 |
|---|---|---|---|
| lost, gone back, diverged, fetched after `cut off`, false `done` | 0 | 0 | 0 |
| late sightings; late files | 0 | **4,446** of 27 million; **6** | **83,849** of 21 million; **560** |
| save to seen: median, p99 | p99 15 s | 7.6, **28 s** | 24, **130 s** |
| the same from the stores' acknowledgement, longest | 30 s | **46 s** | **49 s** |
| `cut off`, worst | 6 s | **11.5 s** | **14.9 s** |
| `done` | 60 s | 43 s before the faults, then **154 to 170 s** | **53 to 212 s** |
| all quiet, after the last save | | 112 s | 95 s |
| connections for each device, at the peak on one machine | bounded | 44 | 38 |
| requests a second at the busiest store | 1,000 | **6,700** | **10,700** |
| egress for each device | | 62 kB/s | 76 kB/s |
| a device that does not write: memory, of a core, disk writes | 300 MB, 0.4%, 35 kB/s | 62 MB, **1.1%**, **125 kB/s** | not measured |

| miss | cause | floor in this design |
|---|---|---|
| late news | Moves, crackers and changes of keys take a home store to 12,000 requests a second and more. It runs short of descriptors, of which these machines allow a process 20,000. | |
| `done` | It waits for every store, and each move waits for the one before. | about 43 s |
| the busiest store | Every device asks the same three home stores for its lease, its grants and its news. | 2,400 to 3,300 |
| processor | The database takes a quarter, and allocation a fifth. | not known |
| disk writes | Each of 50 saves a second adds several rows at every device. | 50 to 80 kB/s, estimated |

**10,000 running devices have not been reached.** With `--bystanders 8000` on 37 machines, about 8,500 ran after nine
minutes, and nine more admitted only a few hundred. The home stores were at their limit of connections, and nearly every device
had taken the long leases. The cause of the slow admissions was not traced, and the trace never began.

**The cooperative of 150,000 devices has no result.** On 88 machines of 8 cores, in three sites, it was stopped after six minutes,
with the machines 60 to 90% busy and spaces still setting up.
One machine's share of it, at dcc7789 and with disks in memory, kept every promise in its 58 spaces:

```sh
cranny-lab cooperative --devices 1700 --seed 1 --stores 9 --ramp 100s --rest 45s --together 90s
```

| measure | at 2dfd085, a development build | at dcc7789 |
|---|---|---|
| longest save to seen; `cut off`; `done` | 13.6; 5.2; 26 s | 9.7; 5.2; 22 s |
| gets and puts a second for each device | 2.3, 0.033 | **4.6**, 0.047 |
| of a core for each device | 0.08% | **0.14%** |
| a month for a device that is this busy 8 hours a day: requests; egress | $0.95; not counted | $1.80; $0.31 |

The gets have doubled, probably for quicker news, and that may be why the 88 machines did not suffice. The bill is **extrapolated**, at
$0.40 a million gets, $5 a million puts and $0.09 a GB, from minutes in which all had just joined and a tenth of the spaces were
revoking. For 150,000 devices it is $317,000 a month, without storage or moves' requests.
[The journal](crowds.md) says what has been mended at this size.

## The page

`node crates/page/tests/measure.js 750000 2000`, with `CRANNY_BIN` at a release build of 297d4c9b, on a 32-core machine that ran one more such space. The space has 750,000
small documents, of which 7,500 are deleted. Its 2,000 devices have joined, and all but one are off. Each time runs from a click or a key to the frame
that shows the answer, five times in one run, with warm caches.

| step | median, ms | range |
|---|---|---|
| load the page, with its status | 169 | 126 to 214 |
| list the top of the space | 26 | 23 to 29 |
| the first page of a folder of 75,000 files; the next | 75; 83 | 69 to 130 |
| list the people; find one | 81; 13 | 61 to 110; 12 to 16 |
| list the devices to cut off | 44 | 38 to 76 |
| search for a common word | 48 | 44 to 63 |
| search for one file | 949 | 518 to 1,063 |
| list deleted files | 915 | 837 to 1,504 |
| a file's history | 1,244 | 914 to 1,764 |

A search reads every path, so it grows with the space. The last two rows are from before those lists had indexes; [the journal](static-page.md#the-local-pages-slow-lists) has later figures for a smaller space.

## Slow links

Each row is what a case in `tests/cases` printed in one run, with development builds on a busy machine. Most put one device behind a shaped line.
Run one with `CRANNY_BIN=target/debug PYTHONPATH=tests/harness python3 tests/cases/NAME.py`.

| case | 8286cd2d | now |
|---|---|---|
| `stopped-download-of-small-files-starts-over` | no file after 203 MB | the first after 3 MB |
| `stopped-upload-of-small-files-starts-over`, 40 MB with two kills | no file after 60 MB | all after 52 MB |
| `ignore-rule-does-not-stop-a-download`, fetched after the rule | 241 MB | 5 MB |
| `rename-restarts-a-transfer`, 80 MB up; down | 167; 171 MB | 83; 83 MB |
| `document-waits-behind-four-films` | over 90 s | 17 s |
| `note-waits-on-a-bloated-line` | 65; 90 s | 9; 7 s |
| `note-waits-behind-an-import`: two notes; 600 kB | over 30 s | 1; 2; 14 s |
| `copied-album-is-sent-again`, sent; fetched | 33; 33 MB | 33; 0 MB |
| `busy-log-is-saved-every-second`, versions in a minute | 61 | 13 |

## Bulk transfer

Cranny, restic 0.18.1 and rclone with a crypt remote take turns on one MinIO server, 40 ms away, with **real disks**. Each gets
the same fresh random files, and every byte that comes back is compared. *Raw* puts or gets as many bytes with no files or encryption.

```sh
cranny-lab bench --runs 1 --round-trips 40ms     # needs minio, restic, rclone and curl on the PATH
```

Cells are seconds, from one run of a `--release` build of 2c6e337. The machine shares its host, and the same program's
times vary by a factor of two between runs.

| work | Cranny | restic | rclone | raw |
|---|---:|---:|---:|---:|
| 20,000 small files, up | 2.1 | 2.8 | 15.9 | 1.2 |
| the same, down | 2.2 | 3.5 | 28.5 | 1.5 |
| nothing changed | 0.35 | 1.9 | 5.5 | |
| one of them, on a device that has not seen their names | 0.79 | 1.5 | 0.52 | |
| 2 GiB in four files, up | 8.0 | 13.2 | 9.3 | 5.5 |
| the same, down | 5.5 | 12.0 | 8.1 | 2.9 |
| 1 KiB inserted | 1.5 | 3.7 | 6.6 | |
| one 512 MiB file renamed | 1.8 | 3.5 | 4.6 | |
| 2 GiB under new keys; for Cranny, `revoke` to `done`, which takes 6.9 s with no data | 17.8 | 18.4 | 11.2 | 5.8 |
| peak memory in MB, against a target of 300 | **304** | 1,386 | 573 | |

The same build took turns twice with 2dfd085, the last of format 1. Small files and large uploads were level. **Large downloads took
a quarter longer, and new keys 17 to 47% longer.** Its peak was **316 MB**, against 300. On a quieter host, a slightly earlier
build was level on large files, and 5 to 15% slower on small ones. The causes are not traced.

## Not measured in format 2

Each command's time, and millions of documents. The move of 107 GB is [beside the figures for lenders](../docs/guide/large-spaces.md#what-it-saves-and-costs).
[The figures of format 1](figures-of-format-1.md) have the first two, each with its command.

## Format 3 beside f2c801d8, run by run

These are behind the ranges in [Performance](figures-of-format-3.md#figures). Cells are the worst `done` of each seed.

| case | f2c801d8 | format 3 | its build |
|---|---|---|---|
| `storm`, 1,000 devices | 33.9, 32.4, 33.9 s | 28.1, 26.2, 27.2 s | b1e1856c |
| `storm-twenty`, 200 | 60.8, 69.2, 49.5 s | 39.5, 38.0, 42.6 s | efda003a |
| `storm-admin` | 54.7, 57.4, 33.7 s | 29.9, 27.2, 29.9 s | efda003a |
| S = 0 | 12.9, 13.6, 13.4 s | 11.4, 11.0, 11.3 s | efda003a |
| 150 ms | 60.9, 55.4, 52.0 s | 42.4, 46.5, 45.5 s | efda003a |
| 350 ms, three seeds side by side | 204, 207, 220 s | 176, 205, 177 s | efda003a |

- The 350 ms runs of format 3 had 0, 1 and 6 late sightings, beside a replay that took about 19 cores. A repeat alone, at d30f9bf7, was given 560 s and
  ended while it settled, with no verdict. That limit was too short: f2c801d8's turn had taken 703 s. So load is not shown to be the cause.
- The bulk table and the mount are of d30f9bf7. In its three turns the machine waited 14, 76 and 14 s for its host, and under a second in f2c801d8's, which ran no peers. Most of the slowest figures are from the second.
- The censuses are of 77af2997. At b1e1856c the same seeds, with the revoker killed after 7 s, took at most 45 s to `done`, and a save 29 s.
- A sleeper returned after 3, 103 and 2,000 changes of keys in 1.05, 2.15 and 6.45 s of virtual time, and fetched 20 MB for the last. That is `times_after` in
  `crates/sim/tests/sim/round_trips.rs`, with its limit on bytes taken out.
