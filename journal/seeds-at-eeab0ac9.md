# Seeds and replays that failed at eeab0ac9

A model traced each on that commit, from its narration and with temporary probes that changed no timing.

## Drawn runs

| seed | what failed | at fault | outcome |
|---|---|---|---|
| `--naps` 7302000373 | A saved version cannot be read. | a stated limit | [below](#a-sole-store-goes-back-between-a-blob-and-its-manifest) |
| `--naps` 7302000040 | `done`, but the old keys open a blob. | the product | [below](#a-second-done-beside-a-late-put) |
| `clones` 935 | No `done` within 20 minutes. | a known slowness | [below](#lost-blobs-beside-stale-drives) |
| `faults` 7301000175 | A link shows nothing. | the checker | [corrected](#a-link-whose-side-is-deleted) |
| `faults` 7301000864, 4101003831; `clones` 4104001930 | A demoted admin stays at `cut off`. | the product | [fixed](bugs/demoted-admin-never-says-done.md) |
| `faults` 7301000896 | A removed store is found empty. | the simulated user | It was wiped at 79 s. With a probe that runs `store restored`, as the message says, the run passes. [Ten earlier seeds](seeds-that-stall.md#a-removed-store-that-is-wiped-or-damaged) are alike. |
| `faults` 7301001929 | A traveller never leaves. | the product | [fixed](bugs/travel-deletes-a-share-while-a-home-is-out.md) |
| `faults` 4101003334 | A recovered device pauses for good. | the product | [fixed](bugs/failed-try-passes-for-an-earlier-recovery.md) |
| `clones` 4104000673 | A joiner's saves reach nobody. | the product | [fixed](bugs/joiner-of-an-admins-copies-is-left-behind.md) |

### A sole store goes back between a blob and its manifest

The space has one store. A save began at 46.27 s, and its blob was put before the device slept. The store went back at 46.37 s, and the manifest landed at 46.45 s. So the store lost a put that it had acknowledged.
No deletion took the blob, which the check of last copies would have shown. Both admins named the file as lost by 58 s. The simulator has no folder from which to put it back.

That is the limit of a sole store that goes back. A read-back before the manifest would only move the instant. The scenario skips a restore once a write has been recorded, and this one was not yet. It was left as it is.

### A second `done` beside a late put

A device slept with two puts of one blob on their way, and was revoked. They landed 0.1 s after `done`, which no client can prevent. 18 s later another device was revoked, whose keys open that epoch too.
That `done` came at 271 s, and the look that would have found the blob was due after 16 minutes.

No proof covers the second `done`: its look asks only for the markers of epochs that were empty already. `a_later_done_looks_for_a_put_that_landed_after_the_last` forces the order.
The remedy is to look at every name of the epochs whose last look is still owed. In a stream of revocations each `done` would then repeat the full look of all that came in the 16 minutes before.

### Lost blobs beside stale drives

Two stores for content only are 60 s stale, and a copy of an admin has left blobs that no store has. The requests show that the sweep proves those absent one after another, each in 60 s.
With the deadline lifted, `done` comes at 1,592 s and every check passes. The known issue names a thief's deletions, and this is the same wait.

### A link whose side is deleted

The shared side of a conflict was deleted, and the other lived on. The link is [meant to stop](pinned-links.md) then, and the checker wanted content while any side lived.
It now demands content if the shared version's own line lives, and demands nothing otherwise. Before, it would have passed a link that went on showing a deleted side.
The [four earlier seeds](seeds-that-stall.md#a-link-whose-side-of-a-conflict-is-deleted) of this kind pass too.

The simulated user also answers now that a destroyed store is gone, when `recover --used-before` asks. It had waited for that store.

## Changes that a restored disk seemed to lose

`trace faults --seed 608231 --devices 21 --latency-ms 350 4000 --stale 7` counted 11 lost changes, and 14 in a second run, whose record was kept. None was lost.

| seconds | one path on device 5 |
|---|---|
| 1 to 23 | The user writes four texts. On such slow links none is saved. |
| 27 | The disk is copied, with the fourth. |
| 30 to 88 | She writes more, and none is saved. |
| 90 | The copy is put back. |
| 103 | She overwrites the fourth text, which is there again. |
| 399 | The last of her texts is in a manifest. It is in the folder at the end. |

The checker followed each change to the next in time. That was one which the restore had forgotten, so it looked for the bytes of 88 s.
It now follows a change that the copy holds to the first change after the restore, which must find those very bytes. With no such change they must be saved, or on the disk.
So a client that drops an unsaved file of a restored disk is caught, as `unsaved_write_that_a_restore_brings_back_is_lost_unless_its_user_replaces_it_again` shows.

Both runs also had late sightings and slow revocations. Those stand.

## `done` among failing lenders

[One replay](replays-after-the-gates.md) of `lender-faults` with seed 410901 gave up on its last `done` after 146 s. It was replayed once on the real program, with `--settle 600s` and a load of about 50, and held.

| asked | cut off | done |
|---:|---:|---:|
| 46 s | 53 s | 302 s |
| 130 s | 137 s | 302 s |
| 234 s | 240 s | 334 s |

The trace takes a store or a lender out about every 13 s until 234 s, and the last `done` came 31 s after the others. So that run was probably only slow, which one replay cannot prove.
The lender's own compaction then went on until 685 s. That was not traced.
