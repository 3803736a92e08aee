# Earlier figures: 0.3.0, and 0.4.0 while it was built

These are of 0.3.0 unless they name a commit or say otherwise, and "now" is the build that a section names. [Performance](../docs/reference/performance.md) has today's.

Real times are of processes and sockets on 32 AMD EPYC cores, with **disks in memory**. Virtual times are of the simulator's clock, where bytes and processor time cost nothing.
Stores are stand-ins, whose answers are up to S = 3 s stale unless a row says otherwise. A range is over three seeds. Floors are estimates.

## Since 0.3.0

The other sections' figures are of 0.3.0, unless they say otherwise. These are of the storm of 1,000 on one quiet machine of 32 cores, with S = 3 s and five revocations.
They are the ranges of three runs of 75127f42, with seeds 730410 to 730412. [Larger storms](#thousands-of-devices) are below.

| measure | now | 0.3.0 |
|---|---|---|
| `cut off`, at worst | 5.2 s | 5.2 s |
| `done`, at worst | 21 to 23 s | 27 to 34 s |
| late sightings | 0 | 0 |
| save to seen on a device in use: median; p99 | 3.3; 10 to 11 s | 3.6; 11 s |
| save to seen in the background, p99 | 18 to 19 s | 18 to 19 s |
| a device's share of a core | 0.87% | 1.0% |
| downloaded by a device in a second | 155 to 166 kB | 73 to 91 kB |

No run lost a save or gave a false `done`. The runs of 0.3.0 were on another day. Three runs of the later 8b51d4d2 were slower, on hosts that withheld processor time, and had nothing late:
`done` took 25 s at worst with seed 918205, 37 s on the busiest host with 918204, and 27 s with 918201, where 1% of puts failed and 0.5% of requests were throttled.

Moves now [read each copy back](../docs/design/deletion.md), which costs time and memory. An earlier build of this version gave:

| case | measure | now | 0.3.0 |
|---|---|---|---|
| 2 GiB under new keys, three runs in turn | time | 10.6 to 11.2 s | 7.2 to 8.9 s |
| | peak memory | 438 to 455 MB | 259 to 273 MB |
| | peak size of the mover's home, sampled | 1.0 to 1.1 GB | 1.2 GB |

Uploads to a bucket now carry a [checksum](checksums-on-puts.md), which no figure on this page includes. The commands:

```sh
cranny-lab trace storm --seed 730410 --devices 1000 --seconds 120 | cranny-lab replay - --dir /dev/shm --settle 150s
# with failures: --late-put-chance 0.01 --throttle-chance 0.005
cranny-lab bench --runs 1 --round-trips 40ms --cases large --tools cranny
```

## Figures

| case | measure | figure | floor | 0.2.0 | time | [command](#commands) |
|---|---|---|---|---|---|---|
| 1,000 devices, 25 saves a second, five revocations | `cut off`, worst | 5.2 s | 5.1 s | 5.1 to 5.3 s | real | 1 |
| | `done`, worst | 26 to 27 s | 16 s | 32 to 34 s | | |
| | late, of 3.4 million sightings | 0 | | 0 | | |
| | save to seen, attentive: median; p99 | 3.5 to 3.7; 10.3 to 11.4 s | 1; 7 s | 3.4 to 3.8; 10 to 11 s | | |
| | the same, in the background | 7.5 to 7.6; 18.8 to 19.5 s | | as attentive | | |
| | control requests a second for a device | 6.3 to 6.5 | 0.7 | 8.0 to 8.5 | | |
| | requests a second at the busiest store | 2,400 to 2,460 | 235 | 2,930 to 3,060 | | |
| | a device with names only: of a core; memory | 0.73 to 1.4%; 52 to 56 MB | 0.15% | 0.87 to 0.99%; 53 to 56 MB | | |
| the same with S = 0, one seed | `cut off`; `done`, worst; late | 2.2 s; 16 s; 0 | | | real | 1 |
| the same with S = 3 s and twenty revocations | `cut off`; `done`, worst; late | 5.2 to 5.3 s; 46 to 54 s; 0 | | | real | 1 |
| 200 devices, five saves a second, twenty revocations | `done`, worst | 38 to 43 s | 11 s | 50 to 69 s | real | 2 |
| five revocations, and a revoker is killed | `done`, worst; longest save | 27 to 30 s; 13 to 15 s | | 34 to 57 s; 10 to 37 s | real | 2 |
| five, with S = 0 | `cut off`; `done`, worst | 2.2 s; 11.0 to 11.4 s | 2 s; 6 s | 2.1 to 2.2 s; 13 to 14 s | real | 2 |
| five, on 150 ms links | the same | 5.5 to 6.7 s; 42 to 47 s | 5; 16 s | 6.5 to 7.6 s; 52 to 61 s | real | 2 |
| 100 devices on 350 ms links, with S = 7 s | the same | 16 to 19 s; **176 to 205 s** | | 18 to 22 s; 204 to 220 s | real | 2 |
| | late sightings; longest save | **0, 1 and 6**; 89 to 110 s | | 0; 138 to 150 s | | |
| 20 devices save 50 times a second for 810 s | late; save to seen, median and p99; one seed | 0; 4.2 and 8.0 s | | | real | 3 |
| 30 devices, each revoker killed after 1 s; ten seeds | `done`; longest save | 15 to 38 s; 22 s | | | virtual | 4 |
| killed after 7 s; after 13 s | `done` | 19 to 54 s; 22 to 24 s | | | virtual | 4 |
| after 100,000 small saves | `done`, one seed | 17.4 s | 11 s | | virtual | 5 |
| after 3 revocations; after 103; S = 0, 100 ms links | `done`, one run | 6.5; 7.5 s | 6 s | | real, busy | 6 |
| | a join | 3.6; 3.9 s | | | | |
| | a sleeper's return | 1.7; 3.0 s | | | | |
| a save after two quiet minutes | sequential round trips | 3.9 | 2 | 5 | real, busy | 6 |
| a revocation among 40 devices | the same: by the admin that signed last; by another | 17 to 19; 22 to 36 | 20 for another | 41 | virtual | 7 |
| an idle `sync`; `share`; `restore`, on `cranny serve` | median of five | 0.09; 0.16; 0.23 s | | | real, busy | 6 |
| 100 devices that each save once in two hours | requests a second for a device | 0.66 to 0.70 | 0.17 | | virtual | 8 |
| three who save every 5 s, with S = 0 | median save to seen; requests a second for each | 0.9 to 1.1 s; 3.6 to 3.7 | | 0.4 s; 10, in real time | virtual | 9 |
| a card, in 30 spaces | `cut off` | 6.4 to 6.8 s | 5 s | | real, busy | 10 |

- **On slow links** each phase of a move waits for its slowest helper. At 350 ms the first revocation takes 67 to 75 s, and the others queue behind it.
- **A killed revoker** costs most if it dies between its vote and the drain. [Another admin](heirs.md) must then hold a ballot of its own.
- **[Bundling](bundles.md)** spares a move the puts and deletions of small saves. `done` still grows with them, since it [asks for every name](full-look.md): 1.1 million requests after 100,000. A million single saves were not measured.
- **The 20 busy writers** took about a core each, on average.

### Commands

The first three commands ran `--release` builds. Command 1 had the machine to itself, and its figures for 0.2.0 are of seeds 91001 to 91003, on another such machine.
The builds of 2 and 3 are from shortly before the last changes to request pacing, and 2 took turns with 0.2.0. The replays of 2 ran side by side. For their third seed, and for all at 350 ms, this version also shared the machine with 3.
Rows marked *busy* come from a machine with other work on it, and those of 6 from a development build.

```sh
# 1, seeds 94001 to 94003. With --stale 0, seed 95001; storm-twenty, seeds 93001 to 93003
cranny-lab trace storm --seed N --devices 1000 --seconds 150 | cranny-lab replay - --dir /dev/shm --settle 150s
# 2, seeds 92001 to 92003. For the rows in turn: storm-twenty; storm-admin; storm --stale 0; storm --latency-ms 150 1500;
#    and storm --latency-ms 350 4000 --stale 7, with --devices 100
cranny-lab trace storm-twenty --seed N --devices 200 --stores 12 --seconds 150 | cranny-lab replay - --dir /dev/shm --settle 240s
# 3
cranny-lab trace calm --seed 311 --devices 20 --writers 20 --rate 50 --seconds 810 | cranny-lab replay - --dir /dev/shm --settle 240s
# 4; seeds of a census count from 9101
cranny-lab census --seed N --devices 30 --writers 25 --rate 6 --latency 40ms --p99 300ms --warm-up 20s --calm 10s --revocations 3 --revokers 3 --gap 75s --kill-revoker 1s
# 5
cranny-lab census --seed N --devices 8 --writers 8 --rate 20 --bytes 1000 --revocations 1 --warm-up 1s --calm 305s --loaded 100000
# 6: age, saves or commands
CRANNY_BIN=target/debug PYTHONPATH=tests/harness python3 tests/benchmarks/waits.py age
# 7: the slope between this and 220 ms
cranny-lab census --seed N --devices 40 --rate 1 --revocations 4 --latency 20ms --p99 20ms
# 8
cranny-lab census --seed N --devices 100 --writers 100 --rate 0.014 --revocations 0 --warm-up 400s --calm 1000s
# 9
cranny-lab census --seed N --devices 3 --admins 1 --writers 3 --stores 1 --stale 0s --rate 0.2 --revocations 0 --calm 600s
# 10
CRANNY_BIN=target/release PYTHONPATH=tests/harness python3 tests/cases/cards/card-cuts-off-in-thirty-spaces.py
```

## Bulk transfer

Cranny, restic and rclone with a crypt remote take turns on one MinIO server, 40 ms away, with **real disks** on a quiet machine. Each gets
the same fresh random files, and every byte that comes back is compared. *Raw* puts or gets as many bytes with no files or encryption, and is the floor.
Cells are seconds: the median of three runs of `--release` builds, and Cranny's range.

```sh
cranny-lab bench --runs 1 --round-trips 40ms     # needs minio, restic, rclone and curl on the PATH
```

| work | Cranny | 0.2.0 | restic | rclone | raw |
|---|---:|---:|---:|---:|---:|
| 20,000 small files, up | 1.92 (1.69 to 2.01) | 2.04 (1.94 to 2.19) | 2.63 | 12.5 | 0.35 |
| the same, down | 2.02 (1.68 to 2.19) | 1.62 (1.61 to 1.92) | 3.33 | 10.7 | 0.27 |
| nothing changed | 0.70 (0.64 to 0.71) | 0.57 (0.54 to 0.62) | 1.90 | 3.54 | |
| one of them, on a new device | 0.67 (0.65 to 0.75) | 0.74 (0.71 to 0.79) | 1.62 | 0.34 | |
| 2 GiB in four files, up | 2.88 (2.59 to 2.89) | 2.82 (2.78 to 2.96) | 3.96 | 4.21 | 1.63 |
| the same, down | 2.05 (1.86 to 2.64) | 1.76 (1.73 to 1.81) | 2.83 | 1.56 | 1.13 |
| 1 KiB inserted | 0.99 (0.96 to 1.02) | 1.08 (1.05 to 1.11) | 2.50 | 3.93 | |
| one 512 MiB file renamed | 1.39 (1.39 to 1.44) | 1.68 (1.65 to 1.69) | 2.49 | 1.77 | |
| 2 GiB under new keys | 7.99 (7.47 to 8.38) | 9.06 (8.88 to 9.12) | 4.93 | 2.75 | 1.81 |
| peak memory, MB | 285 | 297 | 1,962 | 755 | |

For Cranny, new keys are `revoke` to `done`, which takes 5.9 s with no data. An upload has 15 sequential round trips, and a download about 7.
Cranny's peak is the highest of [five other runs](bulk-tuning.md#copies-in-a-move).
Small files [wait for the database's one lock](bulk-tuning.md).

## The mount

On the same machine and server, beside a tuned `rclone mount`, whose cache is plain text, and gocryptfs, which has no server. Cells are median seconds of three runs.

```sh
cranny-lab bench-mount --runs 1 --tools cranny,rclone-streams,gocryptfs
```

| work | Cranny | rclone | gocryptfs |
|---|---:|---:|---:|
| write small files: closed; saved | 0.94; 1.88 | 4.55; 4.73 | 0.69; 0.71 |
| write 1 GiB: closed; saved | 1.83; 4.10 | 2.25; 9.28 | 3.22; 3.94 |
| cold: 100 files of 4 KiB | 0.57 | 5.62 | |
| cold: 100 seeks in the large file | **4.59** | 1.70 | |
| cold: all of it | 1.71 | 2.60 | |
| cached, 2,000 files: list; `stat`; read | 0.03; 0.13; 0.38 | 1.53; 1.55; 2.52 | 0.04; 0.13; 0.50 |
| cached: 10,000 seeks; the large file | 0.71; 1.13 | 2.09; 2.37 | 0.71; 1.37 |
| peak memory, MB | 355 | 550 | 78 |

Each cold seek costs a round trip in a file that is too large for half the cache. With `--tools cranny --documents 2000,75000,750000`, on a busy machine,
`ls -l` of the same 2,000 files took 0.03, 0.04 and 0.05 s.

## Many files

Processor seconds for 100,000 files of 2 kB, on ext4 in memory and one `cranny serve`. They are the ranges of three runs of `--release` builds, in turn with 70ce5948 on a busy machine.

```sh
CRANNY_BIN=target/release PYTHONPATH=tests/harness python3 tests/benchmarks/many_files.py quick 100000
```

| work | now | 70ce5948 |
|---|---:|---:|
| first upload | 10 to 16 | 19 to 27 |
| join, and download all | 22 to 30 | 23 to 40 |
| a `sync` with next to nothing to do | 1.0 to 1.1 | 1.2 to 1.5 |
| an idle one with 200 ignore rules | 1.0 to 1.1 | 2.7 to 3.6 |
| `get`, `evict` or `restore` of one file | 0.03 to 0.06 | 1.2 to 1.6 |
| `revoke` to `done` | 4.4 to 5.1 | 11 |
| `travel` | 19 to 27 | 34 to 38 |

In three turns of `beside_syncthing.py 30000`, a first sync took 11.5 to 12.5 s and 10 to 11 processor seconds. Syncthing 1.19.2 took 61 to 108 s and 58 to 67,
with a peak of 167 MB against 187. An edit then takes 1 s with either.

## Upkeep

One run each of `waits.py growth`, as in command 6, with `SCALE=1` and `10`: a `--release` build on a busy machine, and one store 60 ms away.

| command | 30,000 files, and 200 saves of a note | ten times both |
|---|---|---|
| `history` of the note | 0.3 s, 47 MB | 0.8 s, 54 MB |
| `check` | 2.3 s, 83 MB | 3.8 s, 95 MB |
| `compact`, after 60% were deleted | 3.7 s, 137 MB | 16 s, 334 MB |

## What became slower

Since version 0.2.0:

- A device that nobody is using sees a save after 20 s at p99 in a space of 1,000, where it took 11 s, or 4 s with S = 0. That is what [saves the requests](attention.md).
- Three people who work together wait 1 s for each other's saves, where they waited 0.4 s.
- A device in the storm makes 0.52 puts a second, where it made 0.38.
- On 350 ms links a few sightings were late, and a device made 18 to 22 requests a second, where it made 14 to 16. Those runs shared their machine.
- Small files take 9 to 25% longer to come down, at the medians of [two series](bulk-tuning.md#what-is-slower-than-020). Large ones took 16% longer in one, and no longer in the other.
- A `sync` with nothing changed takes up to 0.13 s longer. It makes more requests one after another.
- Under a store's rate limit, a save can wait 90 s to begin.

## Under faults

`--release` builds on a heavily loaded machine, with seeds 7201 to 7203. Nothing was lost, and no `done` was false.

```sh
cranny-lab trace rationed-store --seed N | cranny-lab replay - --program cranny
cranny-lab trace faults --seed N --devices 40 --latency-ms 150 1500 | cranny-lab replay -
```

| trace | late | other figures |
|---|---|---|
| `rationed-store`: eight devices share ten requests a second | 0 | `cut off` in 13 to 24 s, and `done` in 107 to 109 s. From a write to the folder: a median of 22 to 32 s, and 91 s at worst. |
| `faults` | **12, 0 and 36** | |

With seed 270309, [seventeen other traces](seeds-after-bundles.md#at-c26adba8) held on the real program. `rationed-store` had **two late files, and a `cut off` of 33 s**.

The 30 s promise runs from the stores' acknowledgement, so a wait from the user's save can pass it. `cut off` waits for its revoker, and `done` for every store.
The journal has [earlier runs of the other traces](figures-of-format-2.md#under-faults).

## Thousands of devices

With 2,000 running devices, of which 500 save 50 times a second in all, nothing was lost and no answer was false. **The target of 25 s to `done` is missed.**

Each figure is one run of a `--release` build of bba65341. The 17 virtual machines have 124 cores and real disks: six hold 100 stores, one the admins and the crackers, and ten the other devices.
The single machine has 32 cores, which the storm fills, and its disks are in memory.

```sh
cranny-lab trace storm --seed N --devices 2000 --seconds 150 > "$DIR/trace"
cranny-lab replay "$DIR/trace" --dir /dev/shm --phases    # one machine
crates/lab/scripts/sites "$DIR" STEP                      # many; its header lists the steps
```

| measure | target | 17 machines | one machine |
|---|---|---|---|
| `cut off`, worst | 5.5 s | 5.3 s | 5.2 s |
| `done` | 25 s | **25 to 29 s** | **38 to 49 s** |
| late, of 13 million sightings | 0 | 0 | **38** |
| save to seen, attentive: median, p99 | 3, 10 s | **4.6, 12 s** | **7.5, 18 s** |
| the same in the background, p99 | 20 s | **20.1 s** | **23 s** |
| the longest save | 10 s | **15 s** | **14 s** |
| of a core, for a device | 0.8% | **1.2%** | **1.05%** |
| requests a second at a home store: mean, peak | 2,500 | **4,400**, 12,000 | **4,200**, 12,500 |
| its connections: median, peak | 5,000 | | **6,300**, 9,000 |

A run of the later 8b51d4d2 on one machine, with seed 918202, was `done` in 37 s at worst. Nothing was late, but its slowest sighting took 29.97 s.

These are on 17 machines too, and most are of a slightly earlier build. [The journal](where-the-time-goes.md) has each seed and build, and where the time goes.

| case | `done` | late |
|---|---|---:|
| 1% of puts fail, and 0.5% of requests are throttled | 26 to 33 s | 0 |
| the same, with each store held to 5,500 gets a second | **over 200 s** | **511,908** |
| S = 0 | 23 to 35 s | 0 |
| `storm-admin`; `storm-midway`; `storm-twenty` | 26 to 36; 25 to 52; 32 to 107 s | 0 |
| `storm-relays` | 28 to 39 s | **980** |
| `storm-home-store` | up to 37 s after it is back | 0 |
| three sites, with one cut off for 45 s and another's stores down for 30 s | up to 65 s after they are back | **67,210** |
| 10,000 enrolled | **none in 100 s after the trace** | **10,162** |

**10,000 running devices collapse.** On 50 machines they all joined, in 22 minutes. In the storm `cut off` then took up to 193 s, no revocation was `done`, and they had not recovered five minutes later.
The checker counted 443 changes as lost, since the device that it inspects lacked them. Each had reached over 300 other devices.

### A fleet

Spaces share only stores, so 1,700 devices in 102 spaces stand for a cooperative of 150,000, which was not run. On one machine of 8 cores every space kept every promise.
A device took 0.07% of a core.

```sh
cranny-lab cooperative --devices 1700 --seed 9105 --stores 9 --ramp 120s --rest 200s --together 150s --revoking 0
```

The bill is **extrapolated** from that run, for devices that are always on and save once in two hours, eight hours a day. Prices are $0.40 a million gets, $5 a
million puts and $0.09 a GB. It leaves out storage, large files and revocations. The run was of 0.3.0, and an idle device now makes a fifth more requests.

| part | for each device | a month, for 150,000 |
|---|---|---:|
| gets in busy hours | 0.60 a second | $30,900 |
| gets while idle | 0.22 a second, on virtual time | $22,800 |
| egress | 230 bytes a second; about 100 while idle | $5,000 |
| puts | 0.0035 a second while busy | $2,200 |
| requests for files, all priced as puts | 0.0018 a second while busy | $1,200 |
| [bundling](bundles.md) | 120 saves a month, at $15 a million | $300 |
| all | $0.42 a month | **$62,400** |

## An organisation

`tests/benchmarks/organisation.py`, three runs each: three stores on loopback with 40 ms added, S of 5 s, and 32 shared cores at a load of 35 to 60.

| | measured |
|---|---|
| `org revoke` to `done` in 30 spaces whose admins run | 41 to 47 s, where an admin's own `revoke` takes 19 to 20 s |
| `fleet` with 150,000 devices | 34 s and 370 MB; the first time, in one run, 65 s and 460 MB |
| idle requests, in the simulator, with one admin in eight devices | 2.5% more |

## Staleness and latency

The largest S at which the promise held when every answer is as stale as it may be: idle, busy, with all relays killed,
and with a revocation every 16 s. These are one seed on virtual time. The last two rows were **measured on version 0.2.0**.

```sh
cranny-lab envelope --devices 30 --stale 5,7,12,20 --latency-ms 60,500,1500 --seeds 1
```

| devices | 60 ms round trip | 500 ms | 1.5 s |
|---|---|---|---|
| 5 | 20 s | 20 s | 20 s |
| 30 | 20 s | 20 s | 12 s, or 20 s without revocations |
| 150 | 12 s | not established | not measured |
| 2,000 | 3 s, or 5 s while a relay lives | not measured | not measured |

No S above 20 s was tried, nor a larger one at 60 ms in the last two rows. Past these bounds every write still arrives, and `status` warns that news is late. Short of
CPU the promise breaks too. An idle device costs under $0.32 a month, which a test checks at 5 and 24 devices.

## The page

`node crates/page/tests/measure.js 750000 2000`, with `CRANNY_BIN` at a release build, on a 32-core machine that ran one more such space. The space has 750,000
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

A search reads every path, so it grows with the space. The lists of deleted files and of a file's history were timed [in a smaller space](static-page.md#the-local-pages-slow-lists).

## Slow links

Each row is what a case in `tests/cases` printed in one run, in real time, with development builds on a busy machine. Most put one device behind a shaped line.
Run one with `CRANNY_BIN=target/debug PYTHONPATH=tests/harness python3 tests/cases/AREA/NAME.py`.

| case | figure |
|---|---|
| `stopped-download-of-small-files-starts-over` | the first file after 3 MB |
| `stopped-upload-of-small-files-starts-over`, 40 MB with two kills | all after 52 MB |
| `ignore-rule-does-not-stop-a-download`, fetched after the rule | 5 MB |
| `rename-restarts-a-transfer`, 80 MB up; down | 83; 83 MB |
| `document-waits-behind-four-films` | 17 s |
| `note-waits-on-a-bloated-line` | 9; 7 s |
| `note-waits-behind-an-import`: two notes; 600 kB | 0 to 2 s; 8 to 11 s, in four runs |
| `copied-album-is-sent-again`, sent; fetched | 33; 0 MB |
| `busy-log-is-saved-every-second`, versions in a minute | 13 |

## Not measured

The other commands' times and millions of documents were last measured [in format 1](figures-of-format-1.md).
The move of 107 GB is [beside the figures for keepers](../docs/guide/large-spaces.md#what-it-saves-and-costs).
