# A trial of bundles, holds and the sorted database

A language model that had written none of them made this trial. No person took part. It ran debug builds on loopback, on 32 cores under a load of 50 to 300,
so no time here is a measurement. A scratch line let the environment lower `Env::loose_max` to 20 or 40.

Each device reached the stores through a port of its own, so the record had every request, every command's answer and every folder's content. It was judged by
[the promises](../docs/reference/promises.md): no saved write is lost, no folder goes back, all end equal, news takes 30 s, and `cranny-lab crack` gains nothing after `cut off` and `done`.

## Found

| found | cause | now |
|---|---|---|
| **A false `done`: live keys read 26 documents.** A whole backup was copied onto one store after a bundling, as `cp -a` does. | An attestation goes back only if the backup overwrites or removes it. One from before the first attestation does neither, nor does any undelete. | A revocation also asks for each batch's *signs*, and takes no word where one shows. |
| **A false `done`: live keys read a log entry.** Its writer had died with the put on its way. That landed after the attestation and before `revoke`. | The move passed the name over. So did its look after 16 minutes. | The signs include the ends of the newest archive's 64 longest logs, and that look covers batches. |
| `faults`, `recovery` and `lender-faults` each had 30 to 40 `false_done`. | Attestations went as `Traffic::Move`, so the replay took them for a revoked admin's blobs. | They go as `Traffic::Repair`. They hold only digests, and still stay in the stores. |
| **Holds raised false alarms of tampering.** | `granted_keys` knew only a grant's first name. By reading, it also missed a rival's or a twin's grant behind a hold. | It shares `Grants::read_lead`. Only the alarm has a test. |
| The log named a restored store's URL. | It printed a `Blocker` whole. | It prints the kind. |
| **Six files were lost** when all three stores went back while members were being deleted, with the running devices' folders evicted. | The stores lost the bundle, and then carried out the deletions. | Not mended: only a sole store has [escrow](escrow.md). The backup has the files, `check` names them, and it is a stated limit. |

Asking for every name again would make `done` grow with a space's age, which bundles are there to end. Raising the admin's count at each attestation would show nothing to another admin,
nor after an undelete. Signs are a sample: two first entries for each archived epoch, and two members for each bundle and store. They are asked for beside the attestations.
A partial restore can miss them, and so can a backup from the middle of an epoch on a store that is no home. Their cost in a large, old space was not measured.

## Played

- 23 stories stopped a bundler at its rotation, its logs' deletion, its reads, its bundle's put, its manifest, its members' deletion or its attestation, or let it finish. Then came one of: a kill;
  a pause and another admin's takeover; a revocation of a writer or of the bundler; two admins revoking at once; kills of the revoker; a restored home; one or all stores restored;
  full stores; `store remove`; the kit. Each had a sleeper and a newcomer, on one, three or nine stores. Most had a link. They found nothing beyond the table.
- At the stock threshold, six writers saved 10,511 files to three `cranny serve` stores, which probed as S = 0. A store or an admin was killed every 15 s, and one admin's disk was
  filled once a minute. It bundled, live keys gained nothing after `done`, and the kit read every file.
- Two homes of 0.2.0 with 20,000 files were opened by this version, and then took five rounds of 6,000 changes. There were 41 kills, each just after a write to the database's log.
  Listings and files were whole after each round. It is not known how many kills hit a fold.
- 0.2.0 and this version shared a format 2 space under faults, and it was upgraded midway. There were five revocations and no breach.

| random runs | before the fixes | after |
|---|---|---|
| `faults` and `recovery`, seed 90817, with `--program` | the `false_done` above; 104 and 461 late | no breach, twice |
| `lender-faults`, the same | the same; 49 late | no breach, before the fixes for late entries and holds |
| `storm-admin` with 20 devices, seed 90818 | six false alarms | no breach or alarm |
| two runs of six devices under mixed faults, bundling at 40 | 18 and 219 late; a `--timeout` overrun | no breach |

The late files that were printed nearly all arrived in the same few seconds in all five runs. So the machine or its disk had probably stalled; no fix addressed it.

One run of 20 to 35 devices with faults on relays and three stores, before holds, was not clean and was not repeated. One file was 0.3 s late. Five of six `done`s overran the judge's 75 s,
and came up to 192 s after the request. The revocation of an admin fell back to `pending` when a device that it had let in was revoked too. A path showed older bytes after
its user had deleted the other side of a conflict. Nothing was lost.

## Not tried

- Faults on group bells and shared sweeps, and any space above 35 devices.
- Bundles with lenders, or with a hostile admin. A story's compaction during a bundling freed nothing, since absent devices held it back.
- A rival rotation whose grants lie behind holds; a cache in front of `cranny serve`; transfer caps and pauses; a power cut.
