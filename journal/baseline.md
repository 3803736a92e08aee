# The baseline

Commit **7dbea82** is the first in which the whole main job works: 20 devices converge, the cracker
gets nothing after `cut off` and `done`, no secret is on a disk or in a store, a revocation stays
pending in an outage, and `cranny demo` passes (20 s). It finds news by polling every head. Later
versions are measured against it.

## Timings

One 8-core AMD EPYC virtual machine, nine store processes, 40 ms latency (300 ms at p99), S = 3 s.
Two devices are stolen and revoked while the rest write. Each row is one run.

```sh
cranny-lab trace revoke-under-load --seed 1 --devices N | cranny-lab replay -
```

| devices | save to seen: median, p99, longest | `cut off` | `done`, longest | requests a second per device |
|---|---|---|---|---|
| 6 (`--writers 5`) | 1.3, 4.0, 5.1 s | 5.1 s | 19 s | 25 |
| 20 | 1.7, 6.9, 9.8 s | 5.1 s | 24 s | 44 |
| 100 | 5.3, 12.2, 22.5 s | 5.1 s | 40 s | 109 |
| 200 | did not start | | | |

The runs at 100 and 200 devices used a build that lacked five unrelated commits before 7dbea82.

Five devices with S = 0 (`trace calm --devices 5 --stale 0 --rate 1`) put a saved file in another
folder after 1.0 s at the median, for 18.5 requests a second each. Idle, they still made 18.8.

At 200 devices the polls opened 46,000 connections, the machine ran out of ports to the home
stores, and dozens of devices had not caught up after two minutes.

## What the first runs found

- **A file outlived its deletion.** In 4 of 7 runs of the 20-device test, some folder kept a file
  that the catalogue no longer showed, and `status` called it safe. News had arrived while the file
  was being fetched and a survey was pending. The survey saw neither a record nor an entry.
- **A device stopped for good.** One of 100 never caught up on an overloaded machine. Reading the
  code showed a way: when a read lease lapses, every get is suspended and keeps its slot at the
  store, and the renewal queued behind them. Renewals now have their own queue.
- **The checker was wrong three times**, always too strict. It took the notice for a blob, because
  the cracker labels every request as content. It then forbade objects that the thief already had,
  and the notice of the thief's sibling device. The runs above tripped on that last one only.
