# The figures of format 1

These were measured before [the agreed chain](agreed-chain.md), at the commits that they name, and have not
been rerun. [Performance](../docs/reference/performance.md) has today's.

Unless a section says otherwise, stores are stand-in processes with real sockets and disks, 40 ms of
latency at the median and 300 ms at p99, and answers up to S = 3 s stale. Every replay also checks
every promise; [Promises](../docs/reference/promises.md) defines the measures. Each figure is one run, on AMD EPYC
virtual machines. "The busy machine" has 32 cores and was compiling throughout, at a load of 50 to
180. Build with `cargo build --release --workspace`.

## The storm

2,000 devices run the real engine, each with its own database, folder and connections, over 100
store processes. The space holds 20,000 documents and 2 GB. For five minutes 500 writers save 50
times a second, and five devices are revoked, among them the busiest writer and an admin.

```sh
cargo build --profile dist -p cranny-lab       # the program is target/dist/cranny-lab
cranny-lab trace storm --seed 1 > storm.jsonl
cranny-lab replay storm.jsonl --dir /dev/shm/storm --waits storm-waits.csv
cranny-lab plot storm-waits.csv --title "The storm" --unit seconds --marks 30,84,138,192,246
```

Everything runs on one machine with 32 cores and 125 GB, with about 31 devices to a process.
**The disks are in memory (tmpfs), so a sync costs nothing.** They come to about 70 GB, and an earlier build
was still enrolling on the machine's one virtual disk after four minutes. This is one run, at commit 62b2026,
while other work used a few cores. It takes nine minutes, two of them to enrol.

| measure | target | measured |
|---|---|---|
| writes lost or late, views gone back or diverged, chunks missing, fetches after `cut off`, false `done` | 0 | 0, in 27.7 million sightings |
| `revoke` to `cut off`, worst | 6 s | 5.7 s |
| `revoke` to `done`, in order | 60 s | 44, 46, 48, **68**, **67** s |
| save to seen: median, p99, longest | p99 15 s | 7.7, **16.8**, 28.6 s |
| requests a second per device | 5 | 4.5, and 0.6 for content and 1.9 for moves |
| a device that does not write, alone in a process of the lab | 40 MB, under 1% of a core | **42.3 MB**, 0.92% |

![Waits over time](figures/storm-waits.svg)

The dark lines are the revocations. **The p99 and `done` miss their targets,** both in the last 100 s, when
the machine was 94 to 99% busy. The devices use 20 cores, and each revocation adds crackers and a move, which
[gives way](../docs/design/revocation.md#move) to everything else. The five moves put 32 GB, counting copies. Four of the 20
cracker runs were stopped with names left to try. [The journal](news.md#the-storm-on-one-machine) has
the other runs of this size, one of which had a p99 of 15.1 s and `done` in 58 s.

Most of an idle device's memory is the program's own file. The `cranny run` program was measured on the disk
of a device that follows no folder, in a space of 2,000 of which 100 ran, with the same documents, 50 saves a
second and revocations. Each row is 115 s of one run, at ad6d250.

| build | memory | of which files | of a core |
|---|---|---|---|
| `--profile dist` | 36.6 MB | 20.3 MB | 0.53% |
| `--release` | **44.2 MB** | 30.0 MB | 0.66% |

With less CPU than it needs, a space falls behind and the 30 s promise fails. In the simulator, 40 to
100 devices catch up within 18 to 70 s of a shortage's end.

### Variants

Run `cranny-lab trace NAME --seed 1 --devices N | cranny-lab replay - --dir /dev/shm/storm`. Writers and
documents shrink with the number of devices. Each row is one run of a `--release` build of 62b2026, on tmpfs.
The first two shared a quiet 32-core machine, and so did the next three. The last ran beside the
[space of 10,000](#10000-devices). **None has been run at full size on this commit.**

| trace | fault | devices | breaches | save to seen: p99, longest | `cut off`, worst | `done`, worst | requests |
|---|---|---|---|---|---|---|---|
| `storm-relays` | both relays silenced, three times | 1,000 | none | 16.1, 24.0 s | 5.2 s | 41 s | 4.7 |
| `storm-home-store` | a home store killed for 75 s | 1,000 | none | 12.0, 17.9 s | 5.1 s | 117 s | 4.6 |
| `storm-midway` | an admin killed among its grants, for 90 s | 1,000 | none | 12.9, 22.4 s | **9.7 s** | 54 s | 4.6 |
| `storm-admin` | an admin killed 1 s after its `revoke`, for 89 s | 500 | none | 14.5, 23.9 s | **14.4 s** | 55 s | 5.7 |
| `storm-forty` | 40 devices revoked at once | 500 | none | 11.9, 17.1 s | 5.3 s | 42 s | 3.9 |
| `storm-twenty` | 20 revocations in four minutes | 500 | none | 12.9, 19.7 s | 5.1 s | **96 s** | 8.2 |

`done` waits for a home store that is out. When the revoker dies, another admin has to hear of the request
through a relay and make the cut-off again. A request that has not reached the stores, which can take about a
second, waits for its revoker. In `storm-twenty` a revocation can wait for one move and then need its own:
`done` took 38 s at first and 60 s at the median, and grew as the machine filled.

## Under faults

`cranny-lab trace NAME --seed 31 | cranny-lab replay - --program cranny`, once each, with a development
build of commit 41743b4. The ten traces ran side by side on one 8-core machine, with their disks in
memory. [Promises](../docs/reference/promises.md) says what is checked.

| trace | devices | saves | breaches | save to file: median, p99 | `cut off`, worst | `done`, worst |
|---|---|---|---|---|---|---|
| `faults` | 20 | 1,630 | none | 7.0, 15.9 s | 6.0 s | 156 s |
| `compact-faults` | 20 | 1,992 | none | 6.4, 15.2 s | 15.0 s | 56 s |
| `lost-disks` | 20 | 1,651 | none | 6.5, 11.8 s | 10.0 s | 69 s |
| `change-stores` | 21 | 2,479 | none | 6.7, 11.9 s | 5.5 s | 80 s |
| `recovery` | 22 | 1,852 | none | 6.8, 13.6 s | 13.3 s | 134 s |
| `busy-stores` | 20 | 1,034 | none | 6.5, 29.8 s | 5.3 s | 104 s |
| `retried-puts` | 9 | 113 | none | 1.4, 3.7 s | 5.1 s | 22 s |
| `same-files` | 6 | 587 | none | 6.2, 21.3 s | | |
| `full-stores` | 20 | 1,127 | **14 files late** | 7.5, 66.3 s | 5.7 s | 93 s |
| `rationed-store` | 8 | 42 | **24 files late; `cut off` late** | 64.4, 120.7 s | 70.3 s | 117 s |

Two traces fail on every seed that has been tried. Neither loses a write or gives a false answer.

- **`full-stores`.** While a device cannot save its own edit of a file, a colleague's version of that file
  waits behind it, and `status` does not name it.
- **`rationed-store`.** Eight devices need more than [ten requests a second](#staleness-and-latency).

`faults --seed 76757` has had up to 35 files late, by up to 16 s, when one home store came back empty
and another went out 9 s later. Short of CPU the 30 s promise breaks too: at a load of 380 on 32 cores,
`recovery` had 22 files late.

The 30 s promise runs from the stores' acknowledgement, so a wait from the user's save can pass it.
`cut off` waits for its revoker, which these traces also kill, freeze and disconnect. `done` waits for
every store, and `faults` takes one out in every tenth of the trace. Compaction is refused while keys
are changing.

## Growth

### Devices

| devices | storm: requests a second each | save to seen, p99 | `done`, worst | polling: requests a second each |
|---|---|---|---|---|
| 20 | 15.1 | 11.0 s | 25 s | 44 |
| 100 | | | | 109 |
| 200 | 4.3 | 12.3 s | 32 s | ran out of ports |
| 2,000 | 4.5 | 16.8 s | 68 s | |

The storm is `trace storm --devices N`, whose writers and documents shrink with it; the two small
ones had `--stores 20`, and are from an earlier build. Polling is [the baseline](baseline.md), under the somewhat busier
`revoke-under-load`.

![Requests by size of space](figures/growth-devices.svg)

### 10,000 devices

One machine cannot run 10,000 devices, so 60 ran and the rest were enrolled and stayed shut. Relays still
sweep 10,000 logs, and each rotation puts 10,000 grants.

```sh
cranny-lab trace storm --seed 1 --devices 60 --absent 9940 --stores 12 \
  --documents 20000 --megabytes 100 --writers 50 --rate 50 | cranny-lab replay - --settle 300s
```

This is one run of a `--release` build of 62b2026, on tmpfs, while other work used a few cores.

| measure | measured |
|---|---|
| writes lost or late, views gone back or diverged, chunks missing, fetches after `cut off`, false `done` | 0, in 643,585 sightings |
| save to seen: median, p99, longest | 7.6, 12.6, 18.4 s |
| `cut off`, the five revocations | 5.5, 5.7, 5.1, 5.1, 5.2 s |
| `done`, the same | 43, 52, 51, **66**, **70** s |
| a device that does not write | 3.4 requests and 35 kB a second, 63 MB, 3.5% of a core |
| enrolling all 10,000 | 133 s |

![Waits with 10,000 devices enrolled](figures/roster-waits.svg)

A relay needs 2,500 gets a second to sweep on time, and twice that while two epochs are open. The 60 devices
took 14 cores on average and most of the machine at the end. This trace folds the storm's saves into three
folders, where 86% of one device's files ended as conflict copies.

**The 30 s promise failed in five runs of earlier builds,** all on a machine that was short of CPU. The two
that had today's turns between admins were late by up to 42 and 16 s. [The journal](scale.md) has
them all.

### Documents

`cranny-lab catalogue --documents N` times the `cranny` program on a device that keeps names only,
with S = 0. A restart is a whole `sync` with nothing to do. The second join comes after a revocation,
and reads the archive instead of the logs, with 222,000 and 204,000 more documents. Each row is one run
at commit 4a6d34f, on a quiet machine with 8 cores and a real disk.

| documents | join | join from the archive | restart | `status`: with a daemon, without | memory in `run` | database |
|---|---|---|---|---|---|---|
| target, 750,000 | 20 s, 300 MB | | 1 s | 0.2 s | 300 MB | |
| 750,000 | 13.0 s, 132 MB | 14.0 s, 159 MB | 0.40 s | 0.02, **0.201** s | 35 MB | 318 MB |
| 7,500,000 | 124 s, 200 MB | 95 s, 195 MB | 0.34 s | 0.02, 0.17 s | 32 MB | 3.3 GB |

Ten times the documents take 9.5 times as long to join, and no longer to restart. The documents come in
imports of 20,000, whose rows lie together in the database. As many saved one at a time have not been timed.

![Time by number of documents](figures/growth-documents.svg)

### Coming back

A device fetches what changed while it was away, whatever else the space holds. Here it misses a week
of virtual time, with a revocation each day: `cargo test -p cranny-sim absence -- --nocapture`.

| documents | added in the week | gets | fetched | time, with S = 3 s |
|---|---|---|---|---|
| 20 | 70 | 103 | 62 kB | 4.0 s |
| 2,000 | 70 | 107 | 63 kB | 3.9 s |
| 20 | 2,100 | 103 | 292 kB | 3.9 s |

On real processes, `catalogue --changes 1000,1000,100000` times the `sync` after so many new documents,
in the two runs above. Cells are seconds from the logs, and then from the archive after a revocation.

| documents | 1,000 changes | then 10,000, or 1,000 at the larger size | then 100,000 |
|---|---|---|---|
| 750,000 | 0.5, 1.4 | 0.6, 1.2 | 1.7, 1.8 |
| 7,500,000 | 0.5, **6.6** | **2.7**, 0.9 | 1.9, 1.7 |

The first archive after an import costs time in proportion to that import, once, because the device then
deletes its copies of those manifests. The 2.7 s were not traced, and are probably the rest of that deletion.

### Many machines

The full storm, with **every device in its own process** and on a real disk. Twelve virtual machines of
8 cores run the devices, and six of 4 cores the stores. They lie in three sites, 30, 80 and 100 ms apart
on top of the stores' own latency, with a home store in each. One site is cut off for 45 s from about
75 s on. Another's store machines lose power at about 190 s, with their unsynced writes, and are back 30 s
later. The network runs through tunnels on the same cores, and processors can differ twofold.

```sh
cranny-lab trace storm --seed 1 > "$DIR/trace"
crates/lab/scripts/sites "$DIR" STEP     # its header lists the steps for each machine
```

**Both runs broke a promise,** and no third could be made after the last fixes.

| measure | target | at caa8cef | at cce9294 |
|---|---|---|---|
| writes lost, views gone back or diverged, chunks missing, fetches after `cut off` | 0 | 0 | 0 |
| objects left under an old key after `done` | 0 | 0 | **2** |
| late sightings, of 27 million | 0 | **41,200** | **1,478** |
| save to seen: median, p99, longest | p99 15 s | 10.1, 29.6, 70 s | 9.1, **21.5**, 55 s |
| `revoke` to `cut off`, worst | 6 s | 6.4 s | **7.3 s** |
| `revoke` to `done`, all five | 60 s | 100, 171, 179, 125, 109 s | **100, 150, 137, 148, 94 s** |
| requests a second per device | 5 | 5.1 | **5.3**, and 0.6 for content and 1.9 for moves |
| a device that does not write, in a `--release` build of the lab | 40 MB, 1% of a core | 54 MB, 1.2% | **54 MB, 1.3%** |

![Waits on 18 machines, in the second run](figures/sites-waits.svg)

| breach | cause | fix |
|---|---|---|
| late, in the first run | A relay's scans waited for each other, and a move crowded the home stores. | They run side by side, and a move yields. Both are in the second run. |
| late, at ten readers during the partition | Each waited up to 18 s for a missed digest from the silent home store. | A silent store is passed over. |
| two objects after `done` | Puts that were given up in the partition landed up to 86 s late, after their writers had deleted those names. | Such a connection is reset, and its name is deleted for 16 minutes. |

`done` waits for every store, and moves run one at a time, so the outages delay all five revocations. The
home stores' machines were up to 94% busy during a move, and the crackers at times sent half their requests.

With those fixes, at commit 3e7320b, the same faults were run once on **one machine**. That had 200 device
processes in three network namespaces, with disks in memory, and the stores added the delay between sites and were
killed instead of losing power. No promise broke. Save to seen took 13.9 s at p99, `cut off` 5.3 s and `done` 35
to 73 s. The slowest save itself took 34 s, probably waiting for a silent store.

```sh
cranny-lab trace storm --seed 1 --devices 200 --stores 21 > "$DIR/trace"
crates/lab/scripts/sites "$DIR" all      # as root
```

## Commands

```sh
crates/lab/scripts/commands target/release/cranny 750000 /dev/shm
```

Three `cranny serve` stores on loopback, with S = 0 and everything in memory. The measured device
holds every file, and the files are under 20 bytes. `pair` and `revoke` also cover a second, tiny
space. The figures are from the busy machine, at 62b2026: one run with 100 documents, and the worse of
two with 750,000. With a staleness bound, add it to `sync` and to every command that writes, and several
times to `revoke` and `unshare`.

| command | 100 documents | 750,000 documents | its processor time | its peak memory |
|---|---|---|---|---|
| first `sync` | 0.03 s | 22.68 s | 60.30 s | 227 MB |
| `sync`, nothing changed | 0.02 s | 2.64 s | 5.08 s | 128 MB |
| `status` | 0.02 s | 0.02 s | 0.02 s | 28 MB |
| `status --look` | 0.02 s | 2.57 s | 4.91 s | 124 MB |
| `pair --names-only` | 0.95 s | 7.73 s | 6.86 s | 113 MB |
| `share` | 0.03 s | 0.04 s | 0.04 s | 33 MB |
| `open` | under 0.01 s | under 0.01 s | under 0.01 s | 13 MB |
| `unshare` | 2.10 s | 2.12 s | 0.12 s | 36 MB |
| `revoke --until cut-off` | 2.04 s | 2.04 s | 0.15 s | 35 MB |
| `revoke`, from there to `done` | 4.11 s | 19.68 s | 93.79 s | 230 MB |
| `exposure` | 0.02 s | 0.95 s | 0.96 s | 59 MB |
| `undo`, 100 edits | 0.06 s | 3.65 s | 5.96 s | 119 MB |
| `history` | 0.02 s | 0.02 s | 0.02 s | 28 MB |
| `restore --version` | 0.04 s | 2.66 s | 5.18 s | 127 MB |
| `history`, a deleted file | 0.02 s | 0.72 s | 0.72 s | 56 MB |
| `restore`, a deleted file | 0.03 s | 3.68 s | 6.24 s | 126 MB |
| `restore --at`, a folder | 0.03 s | 3.49 s | 5.89 s | 126 MB |
| `travel`, 100 files held | 0.07 s | 0.60 s | 0.61 s | 55 MB |
| `status` beside `run` | under 0.01 s | 0.01 s |  |  |
| `share` beside `run` | 0.01 s | 0.02 s |  |  |
| `restore --version` beside `run` | 0.02 s | 0.02 s |  |  |
| `lock` | 0.04 s | 0.08 s |  |  |
| `unlock` | under 0.01 s | under 0.01 s |  |  |
| `travel`, every file held | 0.07 s | 36.20 s | 102.04 s | 296 MB |

Beside `cranny run`, and for `lock` and `unlock`, the daemon does the work. With the machine overloaded,
a slightly earlier build took up to 44 s for the first `sync` and 48 s for `travel`.

Without `run`, `restore` and `undo` first look at the whole folder for unsaved changes, which is most
of their time. So does `share`, if its file has changed. `exposure`, `undo` and the history of a
deleted file read the whole catalogue. `unshare` and `revoke` wait out the 2 s lease.

## Small and idle spaces

| measure | trace | target | measured |
|---|---|---|---|
| save to file on another device, with the folder watcher | `calm --devices 5 --stale 0 --rate 0.5 --seconds 120` | median 2 s | median 0.69 s, longest 1.6 s, for 21 requests a second each |
| an idle, always-on device among 5 | `idle --devices 5` | $0.25 a month | 0.213 gets a second: $0.22 |
| the same among 100 | `idle --devices 100 --seconds 440` | $0.25 a month | 0.217 requests a second: $0.23; 28 MB, 0.05% of a core |
| the same among 2,000, of which 100 run | `idle --seed 1 --devices 100 --absent 1900 --documents 2000 --seconds 600` | $0.25 a month | 0.215 gets a second: $0.22; 38 MB, 0.07% of a core |

Prices are $0.40 a million gets and $5 a million puts. These windows are too short to hold the hourly
look at grants and 24 logs, which adds about a cent.
Above 16 devices news goes through relays, and the median wait grows to 5 to 7 s.

## A cooperative's bill

`cranny-lab cooperative` replays spaces of 4 to 300 devices over one pool of stores, and checks each
against every store's log. This run had **150,000 devices** on 88 virtual machines of 8 cores, in the three
sites [above](#many-machines). It is scaled down: documents are tiny, up to 100 devices share a process,
and a space's devices share a machine, though its nine stores are anywhere. The spaces are set up and left
idle. Then all run for 90 s, in which each device saves at a rate of once in two hours, and 499 spaces each
revoke two stolen devices. One run, at commit 4a6d34f:

```sh
cranny-lab cooperative --devices 150000 --seed 1 --stores 6 --ramp 190s --rest 45s --together 90s \
  --listen "$ADDRESS:8000" --meet "$MEETING" --share 0/88        # and 1/88 to 87/88
```

| measure | measured |
|---|---|
| members, spaces, documents, stores | 39,982; 7,104; 3 million; 528 |
| writes lost, views gone back or diverged, chunks missing, fetches after `cut off` | 0 |
| spaces with late sightings | **9**, with 495 of all 215,176 sightings |
| spaces flagged for a false `done` | **1** |
| a space's longest wait from save to seen: median, p99, worst | 11, 31, 80 s |
| a revoking space's longest `cut off`: median, p99, worst | 5.5, **26**, **38** s |
| the same for `done` | 31, **90**, **120** s |
| requests a second per device | 2.4 gets and 0.05 puts, and 0.11 for moves |
| a device that shares its process | 4.1 MB, 0.11% of a core |

![Waits by size of space](figures/cooperative-waits.svg)

Eight of the late spaces had 300 devices, of 104 that size. The cause was not traced, but is probably
load: the median machine was 65% busy, and all but one of these were in the busiest third. With half as many
devices again on each machine and no idle start, an earlier run of 30,000 saturated them, and 48 of its 1,469
spaces were late.

In the flagged space the revoked device had been frozen while it copied a log entry that its thief already
had. The copy landed 3 s before `done`, and the device deleted it 1.5 s after. That is a
[stated limit](../docs/design/security.md#limits-of-cut-off-and-done), and the checker has no excuse for it.

The bill is **extrapolated** from these rates and those above. It leaves out storage, egress, content and moves.

| each of 150,000 devices | a month each | a month in all |
|---|---|---|
| on for 8 hours a day and idle | $0.07 | $11,000 |
| always on and idle | $0.22 | $34,000 |
| on for 8 hours a day, one of them as busy as a storm (4.8 gets and 0.18 puts a second) | $0.38 | $56,000 |
| on for 8 hours a day, all as busy as this run, in which devices had joined minutes before and one space in 14 was revoking | $1.05 | $158,000 |

## Bulk transfer

Cranny, restic 0.18.1 and rclone 1.73.3 with a crypt remote take turns on one MinIO server, on an
otherwise idle 32-core machine. Each gets a fresh bucket and the same fresh random files. Every time
runs from the start of the process until the disk is synced, and every byte that comes back is
compared. The peers have the flags that made them fastest, and Cranny has `--staleness 0s`. *Raw* is
64 connections that put or get as many bytes in 4 MiB objects, with no files or encryption.

```sh
target/release/cranny-lab bench     # needs minio, restic, rclone and curl on the PATH
```

Both tables are from commit 62b2026. Cells are seconds: the median of three runs, and their range. The
ratio is the best peer's time over Cranny's.

| 40 ms round trip | Cranny | restic | rclone | raw | ratio | target |
|---|---|---|---|---|---|---|
| 20,000 small files, up | 1.55 (1.51–1.56) | 2.40 (2.38–2.61) | 13.9 (11.6–14.8) | 0.33 | 1.5 | 2: missed |
| the same, down | 1.35 (1.28–1.40) | 3.11 (3.02–3.45) | 10.3 (10.1–10.5) | 0.28 | 2.3 | 2: met |
| nothing changed | 0.31 (0.30–0.33) | 1.80 (1.79–1.94) | 3.10 (2.93–3.43) | | 5.8 | 5: met |
| one of them, on a device that has not seen their names | 0.51 (0.51–0.60) | 1.52 (1.33–1.52) | 0.32 (0.30–0.32) | | 0.6 | |
| 2 GiB in four files, up | 2.78 (2.38–2.79) | 3.77 (3.77–3.96) | 4.17 (4.10–4.33) | 1.53 | 1.4 | 2: missed |
| the same, down | 1.88 (1.81–1.94) | 2.75 (2.43–2.82) | 1.63 (1.44–1.64) | 1.11 | 0.9 | 2: missed |
| 1 KiB inserted | 0.78 (0.74–0.84) | 2.54 (2.50–2.72) | 4.13 (3.87–4.14) | | 3.3 | 2: met |
| MB sent for it, at most | 1.48 | 2.06 | 537 | | | 4: met |
| one 512 MiB file renamed (Cranny sends 0.04 MB) | 1.36 (1.35–1.37) | 2.50 (2.40–2.57) | 1.70 (1.68–1.79) | | 1.2 | |
| 2 GiB under new keys, the move alone | 2.47 (2.04–2.60) | 4.76 (4.53–5.10) | 2.76 (2.70–2.82) | 1.83 | 1.1 | 2: missed |
| peak memory in MB, over all of these | 270 | 1,709 | 659 | | | 300: met |

The move alone is `revoke` to `done` with the data, less the same with none, which is 5.4 s of fixed
waits. Cranny also deletes the old objects and reads that back, which the peers do not. None of the
misses is within 10% of raw either.

With no added delay there was one run of large files. Small files are the range of three runs of Cranny and
two of restic, beside a few cores of other work, and their ratio sets Cranny's worst against restic's best.

| no added delay | Cranny | restic | rclone | ratio | target |
|---|---|---|---|---|---|
| 20,000 small files, up | 1.05–1.24 | 1.61–1.77 | not run | 1.3 | 2: missed |
| the same, down | 0.89–1.05 | 2.36–2.40 | | 2.3 | 2: met |
| nothing changed | 0.09–0.13 | 1.23–1.27 | | 9.7 | 5: met |
| 2 GiB in four files, up | 1.86 | 3.30 | 3.96 | 1.8 | 2: missed |
| the same, down | 1.28 | 2.27 | 1.42 | 1.1 | 2: missed |
| 1 KiB inserted | 0.30 | 2.08 | 3.54 | 6.9 | 2: met |
| the move alone, beside 4.1 s of waits | 1.74 | 4.06 | 2.24 | 1.3 | 2: missed |
| peak memory in MB | **325**, in the download | 1,653 | 560 | | 300: missed |

| miss | cause |
|---|---|
| small files, up | The first put waits 0.4 s, 260 blobs take 0.65 s, and the last manifests 0.4 s under the database's one lock. |
| one file | The device first reads the names of all the others. |
| large files, down | The first get waits 0.4 s for the pickup, grants, logs and catalogue. The rest is near raw. |
| large files, up, and the move | The server sets the pace, and raw itself ranged from 1.3 to 1.9 s. Raw keeps 64 puts in flight, where the memory limit allows about 30 to 45. An upload also starts 0.4 s late, and a move ends with read-backs. |
| a rename | The file is read again, since its stamp no longer shows that it is unchanged. |

[The journal](bulk-tuning.md) has the timelines behind these.

The other cases are one run each, at a 40 ms round trip unless they name other stores. Cells are seconds,
then peak MB. Those of 62b2026 shared the machine with a few cores of other work.

| case | build, machine | Cranny | restic | rclone |
|---|---|---|---|---|
| 2 GiB of text (`--cases text`), up | 62b2026 | 2.2; 173 | 3.9; 795 | 3.9; 633 |
| the same, down | | 2.1; **325** | 3.4; 1,062 | 1.8; 120 |
| 500,000 small files (`--cases many`), up | 62b2026; restic on an overloaded machine | 46; **322** | 38; 585 | |
| the same, down | | 27; 291 | 46; 1,254 | |
| nothing changed | | 2.5; 118 | 16.4; 279 | |
| one of them | | 9.7; 106 | 2.8; 272 | |
| eight files of 256 MiB, up, sharded over eight stand-in stores | near 04e25c4, busy | peak **364** | | |
| one 20 GB file (`--cases huge`), up | 4a9415e, quiet | 45; 223 | | |
| the same, down | | 58; 273 | | |

Downloads ran on one core at 4a9415e. A fixed budget bounds the memory that content
takes, but memory still grows with the number of files, and shards take more than copies.

## The move

Devices that are running share the move. Each rebuilds what it can from its own files, and downloads
the rest. `cranny limit FOLDER 10MB` caps the bandwidth that one device gives to it.

The target is 80% of linear speed. This run moved 107 GB five times, on 32 virtual machines at commit
7f8a601, which is before the changes to transfers that the tables above include. Each of 16 helpers had
two cores and no local files, so a move was 107 GB down and 161 GB up. Each of 16 stores had one core
and its own disk. The machines were joined by tunnels that use those cores, and their processors may differ by up to a factor
of two. A limit on each helper stands in for its link, and *linear* is all helpers at that limit throughout,
the killed one included.

Each step of `crates/lab/scripts/helpers` acts on one machine and takes addresses. This takes them
all on one, at a smaller size:

```sh
PATH=$PWD/target/release:$PATH FILE_MIB=64 crates/lab/scripts/helpers /dev/shm/move all 6 40MB
```

| helpers | limit each | `revoke` to `done` | less the 23 s with no data | of linear | pieces put, of 76,800 |
|---|---|---|---|---|---|
| 1 | 250 MB/s | 1,128 s | 1,104 s | 97% | 78,134 |
| 4 | 150 MB/s | 490 s | 466 s | 96% | 76,947 |
| 4, one killed after 199 s | 150 MB/s | 589 s | 565 s | **79%** | 77,151 |
| 16 | 150 MB/s | 233 s | 210 s | **53%** | 79,532 |
| 16, one killed after 125 s | 60 MB/s | 341 s | 317 s | 88% | 77,277 |

Each row is one run. At 16 × 150 MB/s the busiest stores were out of processor time, and all together bore
1.3 GB/s, so the last row has a lower limit. The single helper's was raised to shorten its run. With one of four killed at that moment, even perfect
sharing would reach only 83%. A short move is shared less well, since helpers hear of each other through
reports that are seconds old: 7 GiB among 16 reached 65% on one machine.

Before the moves, an admin compacted while a device was away. That took 21 s, freed the 34 GB that every device
had seen deleted, and kept the 4.3 GB that the absent one had not. After all five moves, that device came back
and opened its 16 old versions. Every byte of those and of the 384 live files was right, and no store
held more pieces than the last move had put there.

In a space with eight stores or more, large files are kept as 4+2 shards instead of three copies.
That halves the bytes stored and moved, for as many puts. Moving 1 GiB at 100 MB/s takes 24 s to
`done` against 40 s. [The journal](erasure-coding.md) has the whole comparison.

**Extrapolated to 5 TB** of large files, sharded, assuming 80% of linear and stores that keep up:

| | helpers hold the files | they do not |
|---|---|---|
| bytes up; down | 7.5 TB; none | 7.5 TB; 5 TB |
| 16 helpers with 100 Mbit/s each, both ways together | 13 hours | 22 hours |
| 32 helpers with 1 Gbit/s each | 39 minutes | 65 minutes |
| 3.6 million puts at $5 a million | $18 | $18 |
| 4.8 or 7.2 million gets at $0.40 a million | $2 | $3 |
| download fees, for each cent a GB | none | $50 |

## Staleness and latency

The 30 s promise holds within these bounds. They come from the few values of S in the second table.

| devices | 60 ms round trip | 500 ms | 1.5 s, except during revocations |
|---|---|---|---|
| 5 | S up to 25 s | S up to 20 s | S below 12 s, which gave 30.8 |
| 30 | S up to 20 s | S up to 20 s | S = 3 s; 12 s gave 31.0 |
| 150 | S up to 12 s | S = 12 s; at 3 s only while a relay lives | S = 3 s |
| 2,000 | S up to 5 s, or 8 s while a relay lives | S up to 3 s while a relay lives | not at all |

The table gives the longest time from saved to seen, in seconds, when every get is as stale as it may
be. This is the real engine near e2d075e on virtual time, with no limit on CPU: 40 saves, and every
device on the same link. *Quiet* saves come after minutes of silence, and *busy* ones every two
seconds. *Revoking* adds a revocation every 16 s. Each figure is one seed, or the worse of two for five
devices. Of 150 devices 100 run, and of more, 30.

```sh
cranny-lab envelope --seeds 1 --devices 30 --latency-ms 60,500,1500 --stale 3,12,20
```

| devices | round trip | S | quiet | busy | every relay dies | revoking |
|---|---|---|---|---|---|---|
| 5 | 60 ms | 25 s | 28.1 | 27.2 | | 29.3 |
| 5 | 500 ms | 20 s | 25.5 | 26.2 | | 25.9 |
| 5 | 500 ms | 25 s | **30.2** | **30.5** | | **31.5** |
| 5 | 1.5 s | 12 s | 21.3 | **30.8** | | 29.7 |
| 5 | 1.5 s | 20 s | **31.2** | **37.4** | | **52.3** |
| 30 | 60 ms | 3 s | 21.9 | 15.4 | 23.6 | 14.4 |
| 30 | 60 ms | 20 s | 23.3 | 23.0 | 23.0 | 23.1 |
| 30 | 500 ms | 3 s | 24.2 | 22.6 | 28.0 | 17.3 |
| 30 | 500 ms | 20 s | 26.1 | 26.8 | 26.8 | 27.8 |
| 30 | 1.5 s | 3 s | 22.9 | 22.9 | 22.9 | **64.0** |
| 30 | 1.5 s | 12 s | 26.6 | **31.0** | **31.0** | **62.7** |
| 30 | 1.5 s | 20 s | **43.5** | **98.0** | **61.5** | **77.0** |
| 150 | 60 ms | 3 s | | 21.8 | 24.0 | |
| 150 | 60 ms | 12 s | | 27.1 | 27.1 | |
| 150 | 500 ms | 3 s | | 21.5 | **33.0** | |
| 150 | 500 ms | 12 s | | 29.1 | 29.1 | |
| 150 | 1.5 s | 3 s | | 29.2 | 29.2 | |
| 150 | 1.5 s | 12 s | | **35.8** | **35.8** | |
| 2,000 | 60 ms | 3 s | | 14.0 | 23.6 | 16.5 |
| 2,000 | 60 ms | 5 s | | 19.0 | 27.3 | 19.9 |
| 2,000 | 60 ms | 8 s | | 22.9 | **35.1** | 25.5 |
| 2,000 | 500 ms | 3 s | | 22.6 | **35.5** | 27.6 |
| 2,000 | 500 ms | 5 s | | 23.8 | **44.0** | **33.6** |
| 2,000 | 500 ms | 8 s | | **33.3** | **56.6** | **43.2** |
| 2,000 | 1.5 s | 0 s | | **43.4** | | |
| 10,000 | 60 ms | 5 s | | | 24.7 | 21.7 |

On a store with a rate limit, the promise needs about 2.5 requests a second for each running device,
and more during a revocation. Eight devices on 10 a second take minutes ([figures](silent-and-scarce-stores.md#rate-limits)).

Up to 150 devices, one whose S or link is too slow for relays [reads the logs
itself](../docs/design/news.md), for up to 20 gets a second while the space is active. At a 1.5 s
round trip, revocations in quick succession make news up to a minute late even in a small space.
Past the bounds every write still arrived, and `status` warns that news is late.
