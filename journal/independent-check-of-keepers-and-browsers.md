# An independent check of keepers and browsers

A model that had written none of Cranny added keepers and devices in Chromium to `tests/load`, and read the browser's paths for stale decisions. Every verdict here is model-labelled.

**No run lost a saved write, or had a false `cut off` or `done`.** Reading found three false answers. Two are fixed, by the same model. The runs found that a busy browser can be minutes late, which is a [known issue](../docs/reference/known-issues.md#hangs).

## False answers

| answer | cause | outcome |
|---|---|---|
| A restore said "nothing was restored" or "is not deleted", and a settling "has changed". Each change then arrived. | The stores refused the first attempt's manifest. The second planned again, and took the queued version for a later change. The program did so too. | Fixed in 883a7cbc. [Its case](../tests/cases/history/request-that-is-retried-denies-its-own-change.py). |
| `exposure` said "names only" and 0 files, 40 s after a browser had shown a text. | A preview was only noted for the next manifest, and a browser that just reads writes none. | Fixed in 0cd513ef. A first preview now waits for a save, as a download does, and so fails while nothing can be saved. |
| `restore --at` said "Nothing had to change" of files that it had restored. | The same retry. By reading, `undo` has it too. | A known issue. The files are right. |

## Method

A browser runs the site's own worker, connection and calls, with no screens. Its user lists the space each second, downloads every version, and has up to three changes under way. That is far busier than a person.
Its list stands for a folder, so the earlier rules apply to it. Keepers vault after 15 s, and 14 files are vaulted before the load. A thief borrows before its device is revoked.

| | faults, mostly struck as a put or a deletion is on its way |
|---|---|
| a browser | killed; frozen whole or only its tab; cut off; a sleep; a second tab; an old profile; evicted; stolen |
| a keeper | killed; frozen; cut off; an old disk; stolen |
| stores | as before, but `--store-gap` has one fault follow another |

## The final code

Three runs at once on 0bc9d3bc, with a release build of the program and a development build of the site, at a load of about 50 on 32 cores. They had 3.1 million requests, 1,538 changes, 12 revocations and 28 store faults, with two lost disks.
Browsers made 369 of the changes and met 33 faults. Keepers met nine, and none was stolen.

| seed | options | first result |
|---|---|---|
| 9101 | 2 keepers, 2 browsers, short store faults | Two `done`s took 166 and 198 s, 48 s of that after the last fault. A browser that was revoking had no `cut off` after 35 s, when it was revoked itself. |
| 9102 | 3 browsers, a history of 1 s, old disks | 46 of 669 sightings in a browser were up to 27 s late. Three overlapping `done`s took 51 to 135 s. |
| 9103 | 2 keepers, 1 browser, every fault | Every rule held. |

| promise | rule | applied |
|---|---|---:|
| Nothing saved is lost. | No write is lost. A browser's `Saved` lasts. What a user removed stays removed. | 460; 196; 295 |
| All see a save within 30 s. | In each folder; in each browser's list. Only a vaulted file is excused, while every keeper is away. | 3,349; 1,216 |
| Nothing goes backward. | No file goes back, and no device's last activity falls. | 1,956; 10,729 |
| The same manifests give one state. | Folders, browsers and keepers' lists end equal. Each download has the bytes that were listed. | 19; 5; 4; 1,302 |
| After `cut off`, nothing is fetched. | The client gets nothing. A stolen disk yields nothing, and a copied profile shows nothing. | 12; 4; 2 |
| `done` is true. | It waits for every keeper. Stores then serve a thief no blob that it lacked. Live keys yield nothing. | 12; 6; 7 |
| `moved` is true. | It comes. At the last stage, no store has a blob that the device touched. | 6; 11 |
| Compaction removes nothing live. | `check` finds no damage, and the kit and a newcomer read everything. | 14; 3; 3 |
| A browser is honest about itself. | It stops only with cause, and its worker ends only for a stated reason. | 782; 51 |

Two rules met no case there: that a browser says Safe only once what it lists is saved, and that an upload which it refused reaches nobody.
**The rules can fail.** `tests/load doctor` falsifies a record for each of the 18 new ones, and each objected.

## Earlier runs

Nineteen runs with the program of 97a29e2d had 9.4 million requests, 8,507 changes and 46 revocations, five of them of keepers. The load was 60 to 400. A twentieth was stopped for a wrong option.
In the first two runs the vault held almost nothing, so it is now filled first.

| seeds | flags | cause |
|---|---|---|
| 9001, 9014, 9021, 9023, 9033, 9043 | none | |
| 9005, 9006, 9032, 9041, 9042 | A browser's list was up to minutes late, and its saves waited. Four `cut off`s that it was asked for came from another admin, after 58 to 89 s. Some had not caught up at the end. | See below. Two uploads were queued for over five minutes, and arrived after the folders were compared. Neither had been called saved. |
| 9002, 9003, 9012, 9022, 9031, 9032, 9041, 9042 | `done` took from 57 s to four minutes. | Revocations overlapped, a keeper was lost, or stores kept failing. One waited by name for an invite. |
| 9003, 9013 | A joiner's files, nearly all vaulted, were up to 10 s late. In 9013 `moved` took 65 and 149 s. | A keeper had just been restored, and a store was being refilled. |
| 9011 | Seven sightings were late, by under a second. | Every store rationed its requests. |
| 9031 | A second admin's `cut off` fell to `pending` for 95 s. Saves were queued for a minute. | A store had been silent since before the request, and came back with its share. The other two were gone, so `cut off` was true. The links had 150 ms. |
| 9032 | 25 writes were lost. | The script's own. None was called saved, and their folder was copied to a device that it never let in. |
| 9004, 9005 | An exception; files that were late before the load. | The script's own, and mended. |
| 9005 | Three commands ran 11 to 13 s past `--timeout`, and ended together. | Not traced. |

**A late browser is not only starved.** The first guess was the load of over 300, or a change of stores. But one kept up through a change of stores at that load, and one was late at a load of 55.
Each late one that was traced had missed changes of keys, or was revoking, while more followed. It has three connections to a store for control objects, and a preflight before each request. That those are the limit is an inference.
With nothing else going on, catching up on three revocations over 100 ms links took a browser 15 s and the program 6.5 s, in one run at a load of 51.

## Forcing the browser's waits

A script held a chosen put or deletion of the browser's, before or after it landed, and struck. An admin then revoked a laptop to `done` and compacted, and only then was the request let go. The same checker judged each record.

| during | blows | tries |
|---|---|---:|
| an edit, at its blob, its manifest or its bell | a kill; a frozen tab, also while it is revoked; a second tab; a profile from before or during it; an eviction | 20 |
| a move or a deletion | a kill; a frozen tab | 8 |
| its own revocation of a laptop, at its 2nd to 250th name | a kill; a frozen tab; a second tab; an old profile; an eviction | 26 |

These ran on 97a29e2d, and five edits again on the final code. Two revocations ended before the chosen request. Each change that was called saved arrived, and each other arrived whole or not at all.
Twice the laptop's keys read a frozen tab's held put, a bell and a log entry, which had landed after `done`. That is [limit 2](../docs/design/security.md#limits-of-cut-off-and-done). Both were gone at the end.

## Not checked

- The screens under load, Firefox, a passphrase in a browser, and a browser's links, cards and orders.
- A browser's own `done` under random faults. One `cut off` came from a browser there; the rest of its revoking is in the forced tries.
- The cracker on a browser's profile, and a browser's live keys after `done`. Only the stock site was tried on a copy.
- Four crackers in the earlier runs ran out of time, and a few more before that was recorded. Grants and reports that they gained are excused, as the promises say, and one such run was traced.
- Mounts, organisations, drives, real S3, and spaces of over 15 devices.
