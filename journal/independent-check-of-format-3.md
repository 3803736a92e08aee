# An independent check of format 3

A model that had written none of Cranny listed what its documents promise, ran the real programs under faults, and judged the record. No person took part, and every verdict here is model-labelled.

**No run lost a saved write, leaked anything, or had a false `cut off` or `done`.** It found one wrong answer, which is fixed, and three waits, which are [known issues](../docs/reference/known-issues.md).
[A second check](#lenders-upgrades-and-the-browser) added lenders, upgrades and the browser.

## Method

The checker is a Python script that shares no code with the engine or the lab's checker. It is not in this repository. Its stores are in its own memory, with latency and stale answers, and each device reaches
them through a port of its own, so the log knows who asked. Each write carries a new token, and each change records the tokens that it took away. Folders and mounts are read from outside.

| | |
|---|---|
| stores | out, silent, frozen, flaky, throttled or full; puts that fail and land later; old and empty disks |
| devices | killed, frozen, cut off from the network, on a 1.5 to 3 s link, restored, locked, lost; a new passphrase; a card's computer killed midway |
| timed blows | a kill or a pause of up to 90 s, within 2 s of a device logging a vote, a commit, a closing or a step of a move |
| thieves | `cranny-lab crack` and the stock program on each copy of a victim's disk, and apart from those the stores' own lists of objects |

Only one fault hits the stores at a time, and a lost disk is repaired before the next. The machine was shared, with a load of 20 to 220 on 32 cores, so no time here is a benchmark.

## Promises and their rules

The counts are of the eleven runs on 77af2997: 6 million requests, 12,400 changes and 68 revocations, half of them by card.

| promise | rule | applied |
|---|---|---:|
| Nothing saved or queued is lost. | Every token that no user took away is in a newcomer's folder at the end. One whose removal was called saved is not. | 3,999; 2,429 |
| All see a save within 30 s. | A file of up to 1 MB is in each folder and mount after 32 s with that device and most stores up. Some devices have no user and are never asked, so they poll in the background. | 72,893 |
| Nothing goes backward. | No file is replaced by its ancestor. No device's last activity falls in `devices`. A stage falls only after a restore or a later revocation. | 25,936; 45,887 |
| The same manifests give one state. | All folders end equal, match `ls`, and hold only users' bytes. | 132 |
| After `cut off`, nothing is fetched. | The victim is served nothing new of over 1 kB, and no write crosses either way. No copy of its disk opens for the cracker, or for the stock program. | 68; 143; 147 |
| After `done`, live keys get nothing. | The cracker gains nothing, then and at the end. No store has an object of over 30 kB from before the request, links apart. No store was out throughout. | 97; 53; 68 |
| Compaction and bundling remove nothing live. | `check` finds no damage, a newcomer reads everything, `restore` works, and young versions stay. | 64; 11; 7; 36 |
| Pending work finishes. | With all up, nothing is queued for 32 s, `cut off` comes within 34 s, and `done` within 75 s, or 135 s by card. | 1,811; 68; 27 |
| A card cuts off by itself. | The rules of `cut off` above, often with the admins offline. It exits 0 only then, and never says `done`. | 38 |
| A holder waits for check-ins. | It acts no sooner than the period after the last one, across kills. | 3 |
| An `fsync` in a mount survives. | Its token is in the space at the end, or for a revoked device in what `salvage` wrote, which asks no store. | 105; 143 |
| A mount keeps no plain text. | The raw ext4 image of its home and temporary directory has no title or text, and shows a control file. | 12 |
| A mount closes. | `lock` closes it, and a cut-off also deletes its cache. Its reads fail only in an outage. | none; 7; 10 |
| A link shows what was shared. | Its holder gets those bytes or none, whatever was edited since, and gets them while it lasts. A web link sends no credential. | 30; 4 |
| A link ends. | After `unshare`, its keeper's `done` or its expiry it opens nothing. After the first two, no name that its holder was served is left. | 23; 14 |
| A store for content only slows only `done`. | Its outages excuse no late file and no late `cut off`. | one run |
| Stores see no content or title, and commands answer as documented. | Bodies and logs are searched. Exit statuses, `--timeout`, `history` and `sync` are checked. | 15,058 |

**The checker can object.** Of its 60 rules, 59 each flagged a record that was falsified for them, and the last flagged a store that cheated.
A store that dropped large puts broke the rules on loss, `fsync`, a mount's reads and `check`. One that served deleted objects to outsiders broke those on disks, live keys and links.
On one that ignored deletions, Cranny never said `cut off`.

## Each run's first result

A run begins with 4 to 32 devices, and 4 to 10 minutes of load unless it says otherwise. b1e1856c, 133a93f0 and 9b60b7fd were development builds, and so was 2b897069 for seeds 7 and 8.

| build | run, seed | flags | cause |
|---|---|---|---|
| b1e1856c | 70 s on tmpfs, 1 | large files queued for ever | **A wrong answer**, fixed in 369db80e. The script also asked for too small a cache. |
| | all faults, 2 | a `done` fell; `mount` exited 1 | A helper was revoked later, as documented. The script had locked that device. |
| | cards, 3 | two never `done`; stages and a date fell | They waited by name for a joiner and an invite. The revoker was revoked. The date fell by 1 s, and was not traced. |
| | mounts, 4 | `sync` fetched nothing | The rule did not fit a device that keeps only names. |
| | links, 5; drive, 6 | none | |
| 2b897069 | one store, 7; cards, 8; bundles, 11 | none | |
| | timed blows, 12 | 24 sightings 2 s late; a file went back | An admin woke from 86 s and three changes of keys into a move, and said that it was late. Not traced. A user had moved the file away between two looks. |
| | crowd, 13 | an old object at `done` | It was put before any content existed. |
| | cheating stores, 23 | one never `done` | **[A newer admin hears only the last card](../tests/cases/cards/newer-admin-hears-only-the-last-card.py).** |
| 133a93f0 | mounts, 31 | `status` exited 1 | The device was locked. |
| | bundles, 32; restored mounts, 33 | none | |
| | one flaky store, 34 | saves, `cut off` and `done` a minute late | **[A flaky spell](bugs/flaky-spell-slows-a-later-revocation.md) holds up more than was known.** |
| 77af2997 | cards, 45; links, 42 | none | |
| | one flaky store, 34 and 51 | saves queued for about 35 s | The same. |
| | all faults, 48 | one device stopped syncing, with its edits on its disk | **The machine ran out of threads** as rayon's pool started, and each later use of it panicked. `status` said offline. |
| | timed blows, 43 | two took 2 minutes to `done`; three commands failed | Three revocations overlapped while the script's stores lagged. Two commands found no thread, and one a frozen process. |
| | bundles, 41; one store, 44 | changes held to the end | They were an old version with its old time, and deletions just after a restore. `status` asked, and the script never answers. Two `status` found no thread. |
| | drive, 46 | live keys read a request to join | An admin had done `--without` that invite. |
| | crowd, 49 | a file went back for 2 s | A folder's rename crossed an edit, which lay beside it as a conflict copy meanwhile. |
| | mounts, 47 | one `status` had three changes queued | Not traced. All were saved. |
| 9b60b7fd | 2 minutes of links, locks and mounts, 52 | none | It had 4 locks, 20 links and 100 `fsync`s, and no revocation. |

After a flag, five rules were narrowed to what the documents say: stages after a later revocation, `sync` with names only, a file that its user moved away, objects from before any content, and a locked device.
The script's admins also began to answer a named wait with `--without`. The flags of 77af2997 changed no rule.

**Races against a card.** With every admin off, a laptop's requests were held from its first, second, and up to its 26th put of a new passphrase, a move of its pickup or a join. They landed after the card had answered.
Other tries had full stores, or one home out. All 50 on 2b897069 and 24 on 77af2997 said `cut off`, and neither the laptop nor a copy of its disk then got anything.

## Promises with no rule here

- Sequences themselves, which no command prints. The lab's checker reads them.
- Lenders, upgrades, pairing, `--since`, `undo`, `exposure`, credentials that can list or undelete, and several spaces under load.
- A thief who writes, clones, and all stores going back together. The simulator has those.
- Power cuts, sleep, `--offline-for`, pins, and a mount of a user who is not root.
- Links and cards in a real browser, `--follow`, real S3, WebDAV and rclone, and spaces of over 32 devices.
- The 16 minutes after `done` in which a late put is deleted. Here one lands within 3 s.

Bundling happened only twice in each of its runs, and each of those had one revocation. So that part is thin.

## A second reading of changed tests

| test | change | verdict |
|---|---|---|
| `a_hold_that_lands_late…` | Holds stay now, so a repair puts the grant that the hold overwrites. | As strict, once it also demands the rotation's own grant, which the repair could have supplied. |
| `revoke_after_a_hidden_demotion` | `cut off` was demanded only after the hidden records were back. | **Weaker.** The earlier demand holds, and is back. |
| the replay's wait for a slow `share` | Events on that link wait, and are not skipped. | Stricter. No built-in trace shares a path twice, where it would delay a visit. |
| `r31`, `a_queued_edit_that_others_undo…` | A day passes before the race. | As strict. An orphan is freed a day later by design. |
| `rates.rs` on the real client | The model of the client is gone. | Stricter. |
| a revocation among refusals | The known issue is sought on 200 seeds, and a median is held to its limit. | Stricter than before the pacer. |
| turns after a pause | The store must be short first. | The same assertion, on a premise that is narrower by design. |
| `save_and_cut_off` | Cut-offs are judged after the last seed. | **Weaker.** Its expected failure never gets that far, and there two of 12 seeds take 16 and 19 s against its 15 s. The passing test still demands 15 s, and an expected failure of their own now shows those two. |

## Lenders, upgrades and the browser

A model that had written none of Cranny checked it again, with the same method. The first check's additions and records had not been kept, so the rules for cards, mounts and links were written anew.

**No run lost a saved write, leaked anything, or had a false `cut off` or `done`.** It found two wrong answers, which it fixed itself, and one leftover file and one wait, which are known issues.

Chromium opens links and uses cards on the static page, at a phone's size. Upgrades begin with 0.2.0 on every device, and some keep it until the load ends. Lenders vault content after 20 s, and are killed, restored, stolen and turned off.

The counts are of eight runs on 74cb1115, with seeds 301 to 308: 5 million requests, 6,600 changes and 40 revocations.

| promise | rule | applied |
|---|---|---:|
| The four promises hold. | No token is lost; files are on time; none goes back; folders end equal. | 2,186; 25,231; 14,120; 75 |
| | No disk opens after `cut off`; live keys gain nothing after `done`; `check` finds no damage. | 34; 103; 57 |
| A mount keeps its word. | An `fsync` survives; its home's files have no plain text; it closes. | 97; 33; 10 |
| The page is discreet. | It asks no store before a press and no other host ever, and clears the address bar. A link sends only gets, with no credential. | 187; 167 |
| A link shows what was shared. | A file, a folder's list and its ZIP file have just those bytes, and open while the link lasts. | 247; 159 |
| A link ends. | Nothing opens after `unshare`, its expiry or a keeper's `done`, or once its file is deleted. Its objects are gone. | 54; 3; 44 |
| A card in a browser cuts off. | Its `cut off` is held to the rules above. Some tabs close midway, and the admins are often off. "Only test it" says that the space is covered. | 7 |
| A lender lends. | `get` gives the right bytes or none, and works while one runs. Names arrive on time whether or not one does. `exposure` lists each loan. | 117; 55; 36; 10 |
| `done` leaves a thief only what it had fetched. | The stores serve it nothing else of over 30 kB. No lender was away throughout. `moved` comes, and then no store has a blob that it touched. | 9; 8; 9 |
| Nothing is lent after `cut off`. | Neither the device's `get` nor the cracker's ask is answered. | 48 |
| An upgrade loses nothing. | 0.2.0 calls no later write saved, and says why. It refuses an upgraded home, an earlier invite works, and all end in format 3. | 140; 21; one run |

Of the 35 new rules, 33 were given a falsified record, and each objected.

Cards were also used in the browser on stores that failed in chosen ways. With one silent, or all throttled, flaky or full, the page said `cut off`, and no disk opened. With two out it did not say so.
Beside a store that ignores deletions it says `pending`, and was still trying after two minutes.

### Flags

| build | runs | flags | cause |
|---|---|---|---|
| fbecdccc | 28 | `unshare` exited 1 | **[A second `unshare` of a folder failed](bugs/second-unshare-of-a-folder-fails.md).** |
| | | a link ended unasked | **[A repair believed a stale answer](bugs/repair-ends-a-new-web-link.md).** |
| | | saves queued for over 32 s; `done` took two minutes | **Eight busy devices on 250 ms links,** with S = 3 s, revocations 35 s apart and an admin frozen. |
| | | live keys read a hint; `done` was withdrawn | The thief had put its own knock at an old name. |
| | | a stage fell for some seconds | A helper was revoked later, or an admin that had slept or was new cut devices off once more. |
| | | a file went back | A rename crossed two edits, and a user edited the later one while it lay as a conflict copy. |
| | | a newcomer waited three minutes for old files | Both lenders still had 0.2.0 after the upgrade. `status` said that it waited for one. |
| | | `exposure` lacked a loan | The file came in 0.2 s, with no ask, and was listed as one that the device could hold. |
| | | changes queued; `share` and `salvage` exited 1 | The device had been read-only, the page's admin was revoked, or nothing was unsaved. |
| | | files late or different; wrong names in a ZIP file | The script's own faults, in five runs. |
| feb89449 | 7 | **one small file stayed in a mount's cache after a cut-off** | Not traced. By reading, a write to the cache can cross its deletion. |
| 74cb1115 | 8 | the same, which makes 2 of 36 cut-offs | Both were in spaces with lenders. |
| | | a lost lender's thief read an answer after `moved` | That lender had put it before its revocation, and the cracker used the same nonce. It led to no content. |

The rules on hints, stages, loans, read-only devices, those exits and a mount's vaulted files were then narrowed. None changed after fbecdccc's runs.

### The three flags that were not traced

Without their records, these are causes that give the same signs.

| flag | finding |
|---|---|
| A device's last activity fell by 1 s. | Reproduced, with 3 s. The date is when the head was first seen, and a head from an archive has the date on which the admin saw it. The sequence rises meanwhile. |
| One `status` had three changes queued. | A device's own merges count as queued. Ten times a folder was in step and then queued with no user's change, mostly beside a merge. No mount did that. |
| An admin that woke into a move was 2 s late. | Not reproduced in three runs of such sleeps. On 150 ms links one said that it was late, and missed blobs that had just moved, but no file broke the rule. |

### The fixes since fbecdccc

| fix | tried |
|---|---|
| `run` tells of held deletions; a command names the lack of threads | Both do, and neither did. |
| `recover` gives up on a silent store | 10 s, from 41 s. |
| an outage's warning ends | It ends 63 s after the store is back. Before, it was still there after 130 s. |
| a move onto one store holds less | 400 MiB arrive whole, with a peak of 154 MB. There is no figure from before. |
| a repair spares new web links | 14 of 14 open, and 13 did. |
| a declined login; a restored admin; `run` with no threads; a second `unshare` | Their cases pass. |
| a hidden archive; a lender that owes a receipt | Only their simulator tests were run, which pass. |
| `check` counts only misses; a wait names the kit; a server frees its port | Only read. The runs above used the first. |

| changed test | verdict |
|---|---|
| A replay's user confirms only her own changes. | Stricter: a hold on any other is now a breach. She also answers holds that come with no event, and a folder test demands that event. |
| `restored-admin-misses-a-commit-on-the-other-store` draws latencies. | As strict, over more orders. |
| `objects_outlive_the_server` reserves its port. | As strict. |

This check left out the first one's timed blows, check-ins, races against a card, drives, bundles and raw disk images. It has no `--follow`, `--with-key`, real S3 or WebDAV, or real phone.
