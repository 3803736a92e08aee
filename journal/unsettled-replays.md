# Changes that unsettled replays seemed to lose

Two replays ran out of time to settle, counted lost changes, and kept no record. `trace faults --seed 608231 --devices 21 --latency-ms 350 4000 --stale 7` counted one, by an admin, during a compaction. A storm of 2,000 counted 32, with 1,207 diverged.

Both counts were reproduced in smaller runs, and every change that those counted was there. The two original runs cannot be examined.

## The cause

Devices go on working while they are inspected. The checker takes one device's heads as the inspection begins, and calls a saved manifest beyond them lost: "was saved and never arrived".
That includes one that was saved a second earlier, and one that is saved later, since the record goes on until the audit and the crackers end. That took up to 58 s more.

A second gap is open, and no run fell into it. The heads and the listing are read apart, up to 0.3 s apart here. A version that is superseded between them "is live and not in the catalogue".
No run counted a change that "is in no manifest and not on disk".

## The storm

```sh
cranny-lab trace storm --seed 661907 --devices 40 --stores 12 --writers 20 --rate 8 --seconds 60 --documents 300 --megabytes 5 | cranny-lab replay - --settle 0s
```

It counted 48 lost and 33 diverged, and no other breach. Device 0's heads were read at 60.3 s.

| source | the 48 |
|---|---|
| the record | They were saved between 57.3 and 60.9 s. Device 0 had them all at 71.0 s, and so had all 35 unrevoked devices before the record ended. |
| the kept stores | `cranny check` found no copy missing among 756 objects. |
| a new device that joined those stores | `history` lists each by its id. Five are deletions. `restore --version` fetched the other 43, with their recorded sizes. |

## The admin's manifest

Admins save no user's change in `faults` once the clock runs. But a compaction that waited for a change of keys ends with a [repack](repacking.md), which is a version of a file that nobody changed.

Five replays of `faults` all ended with a compaction unfinished, and counted nothing lost. The admins of three were started again from their kept disks and stores.
In both with seed 608231 they repacked exactly one file, `archive/0/99.bin`, and with seed 771403 two. `cranny check` found nothing missing. So a replay of 608231 counts one loss for each admin that saves its repack during the inspection.

A small trace forces that. It has three stores at 300 ms, five devices and twelve files of 40 kB, of which eleven are deleted. All publish views, one device is stolen, and admin 1 compacts 2 s after the `revoke`.
With `--settle 17s` it counted one lost: "a/11.doc in 1's manifest 5 was saved and never arrived". With 20, 23 and 26 s it counted none.

| seconds | |
|---|---|
| 82.2 | Device 0's heads are read. |
| 82.5 | Admin 1 writes the repack. |
| 84.1 | It is saved. |
| 85.9 | Device 0 has it. |

A new device that joined the kept stores listed the repack, and fetched the same bytes as the author's.

## The breaches that stand

The five replays of `faults` shared four saturated cores with each other and with other work, so their times overstate. They were not compared with a release.
Revocations were asked for at 54, 54 and 117 s, and the waits ended between 402 and 455 s.

| seed | build | late | late files | stuck | `cut off` took | `done` took |
|---|---|---:|---:|---:|---|---|
| 608231 | earlier that day | 122 | 68 | 5 | 18, 79, 90 s | none came |
| 771403 | earlier that day | 249 | 121 | 1 | 10, 40, 36 s | 260, 260, 296 s |
| 608231, `--lenders 2` | earlier that day | 149 | 92 | 5 | 22, 75, 94 s | 396, 373 s, and one did not come. No `moved` came. |
| 608231 | about 26898433 | 168 | 77 | 3 | 52, 45, 124 s | 315, 361 s, and one did not come |
| 608231, `--lenders 2` | about 26898433 | 61 | 24 | 3 | 30, 20, 27 s | none came |

Every other field of a breach was 0 in all five. Without keepers, the kept disks finished every revocation once the stores were quick. Why they take so long on slow links was not traced.

## The fix

- The device that lists first gets up to 180 s to read what the others have written.
- The listing carries its own heads.
- A catalogue that changes during the inspection is `diverged`, and a version that is saved after the listing is `stuck`. A version that was saved before it, and is not in it, is still `lost`.

So every record that failed still fails. With the patch, the checker's 54 tests pass, and the two new ones fail if its new conditions are taken out.
The storm above, run anew, counted 0 lost, 67 diverged and 39 stuck. The small trace's record counts 1 stuck.

On several machines, the wait covers only the first share's writers. A device that is over 180 s behind still has saves counted as lost.

A second reader, a model that had not written it, found it as strict. If the listing's heads hold other versions than the same device showed before, that is `diverged`. If they hold the same,
every condition is the old one, and only the name of one breach changes. The wait delays the audit, but only in a run that then fails either way.
