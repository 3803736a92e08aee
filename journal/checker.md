# Checking real runs

**The problem.** The simulator runs the engine, but not sockets, watchers, disks or a crowded
machine. A second check had to run on those, and judge from a record alone.

**Sightings are heads.** The storm has 28 million sightings. A record line gives a device's new
heads, not its versions, and the checker joins them to what authors say they wrote. Seventeen of the
storm's 18 record parts compress to 15 MB, and all of it is checked in 11 s. Heads could lie, so final catalogues,
folders and fetched bytes are compared too.

**Devices share processes.** A device alone in a process took 75 MB in the storm, and 49 MB when
nine shared one. Those that a trace kills or freezes still get their own.

**Machines meet at a store.** Each runs its own share of the trace, and they swap invites and
progress through one more plain store. No machine takes commands from another.

**What it found** is in [the baseline](baseline.md), and also:

- At about 700 devices, home stores ran out of descriptors. Bursts of log reads left hundreds of
  idle connections a device. Clients now close the surplus after a second, and the server asks
  clients to hang up when it is crowded.
- A join request could outlive its deletion. Joiners now delete it a second time.
- A machine that is short of CPU fell into an overload that did not end, as relays piled up.

**Wrong guesses.** The checker was corrected five times after it flagged a run, each time for
something that the promises allow: the notice, objects that the thief already had, a sibling's
notice, a get that a frozen store answered late, and pickup shares that a stolen admin can name and
not open. The storm was expected to fit one 32-core machine, and does not.

[A second reading](independent-check.md) found what this check could not see.

## The exact rules

[Promises](../docs/reference/promises.md) gives the outline of these, the exceptions and the report.

### Two kinds of replay

| | by default | with `--program CRANNY` |
|---|---|---|
| a device is | the `cranny-device` library, in a `cranny-lab` process | one `cranny run` of that build, and its commands |
| manifests, and when they were saved | as each device reports them | decrypted from the stores' logs. The 30 s start when `run` or `status` says saved. |
| files in folders | as each device reports them | read from outside every 0.4 s |
| `status` | not asked | asked within 1.5 s of each edit and about every 5 s, as JSON and as text |
| catalogues and sequences | throughout | only at the end, when the library opens each home |
| size | thousands of devices, on many machines | about 100 devices, on one |

With `--upgrade-from OLD`, each device runs that earlier release until the trace upgrades it. An admin that is
upgraded runs `cranny upgrade`, and from then on a device that is not counts as offline. The rows below hold for both kinds, as far as each can see.

### The promises

Each breach adds to the report's field of that name, and the first few are printed.

| Promise | What the checker demands | Field |
|---|---|---|
| A saved write is kept. | Every version that a device called saved is in the final catalogue, or a later version names it as a parent. The checker does its own merge to tell. | `lost` |
| No write is dropped silently. | Every change by a user is in a manifest, or was replaced by that same user, or is still on the disk. No device deletes a file that its user did not remove. | `lost` |
| Every unrevoked device sees a saved write within 30 s of the stores being reachable. | Between the acknowledgement and each device's sighting, there is no 30 s stretch in which that device ran and was online and a majority of home stores was up. | `late` |
| So does its folder, if it follows the file and that is at most 1 MB. | The same, until those bytes or a later version's are at that path or in a conflict copy. Any two stores that are out stop the clock. It starts again whenever `status` names the file as held open or braked. | `late`, `late_files` |
| `status` never calls an unsaved edit safe. | When it says `SAFE`, or that nothing waits, two home stores have a manifest with every change made before it was asked, apart from files that it lists as skipped. | `false_safe` |
| A folder holds only what users wrote, and never goes back. | Each file that appears has bytes that some user wrote, and is no ancestor of the version that it replaces. | `diverged`, `went_back` |
| No sequence goes backward. | No reader's head for any device ever falls, across kills and restarts too. No device uses a number twice, even after its disk is restored. | `went_back` |
| The same manifests give identical state. | Catalogues are equal wherever the manifests seen are: every 2 s in a small trace, and at the end in all. Manifests with no versions are disregarded, except on a restored device that has not caught up. At the end, all catalogues are one, and every folder matches it for all that it follows or holds. | `diverged` |
| Compaction removes nothing that an unrevoked device can reach. | After each compaction, and at the end, a device fetches every kept version from the stores. Each version that is live for any unrevoked device, however long away, must arrive with the bytes that its user wrote. With the real program, `cranny check` must find no damage after each compaction by an admin. | `missing_chunks` |
| After `cut off`, the client and a copy of its disk fetch nothing. | The stores' logs show nothing served to either, apart from the notice, its own pickup shares, and names that the client last asked for before the claim. Nothing written later enters its catalogue. The cracker runs on each stolen disk the moment `cut off` is claimed. | `fetched_after_revoke` |
| After `done`, nor do its live keys. | The cracker runs with keys taken earlier, at `done` and again at the end. With up to 32 devices it also reads every 6 s until `done`, to learn the names of what is written meanwhile. It is served no content, log entry, hint, commit or link, even one that it had. It may be served notices, pickup shares that it cannot open, and grants and spent invites that tell it nothing new. By the stores' logs, every copy of every blob that the device ever touched is deleted, at `done` and at the end. | `false_done` |
| With keepers, `done` leaves those keys only what the device had already, and `moved` nothing. | The cracker borrows all that it can until `cut off`, fetches half, and forges receipts for the rest. Between `done` and `moved` it may be served a loan that the stores' logs show it or the device was served before, and such a blob may stay on the stores. It runs again at `moved`, when the row above holds in full. For a device that lent, it holds at `done`. `moved` must come if a keeper is up. | `false_done`, `stuck` |
| A link shows only what was shared. | In the simulator, a holder opens only a version that was shared, and in the end the last. A replay shares with `--follow`, and what a holder opens is a version of that document. It is a live one if the last edit was saved 30 s before, the sharer and every store were up meanwhile, and no store has lost its disk since the edit. | `diverged`, `late` |
| After `unshare` is done, a holder fetches nothing. | The holder asks every store for all of the link's names, at that moment and at the end, and gets none. | `false_done` |
| A store that is back with an old or empty disk costs nothing saved. | Every row above still holds. | |
| A device that joins, or enters with the kit, is a full member. | Every row above holds for it from the moment that it is told that it is in. | |
| A store that is declared destroyed, with or without being removed first, is no longer needed. | It is switched off, excuses nothing, and every row above still holds. When `store remove` succeeds, the store holds none of the blobs that any revoked device touched. | `false_done` |
| Queued and pending work finishes. | If every store and the device itself were up for the last 30 s, no write is still queued, and no revocation, `unshare`, join, recovery or change of stores is still pending. After `cut off`, any admin that is up must finish the revocation. | `stuck` |
| A file that a device can see opens. | A `read` of a file that the device had seen, and that no user had deleted or renamed, succeeds within 20 s. That is not asked while the device or two stores are out, or all of a space's keepers. | `opens_failed` |
| A device holds back only its user's own changes. | A replay's user confirms a held deletion or overwrite only if she has made one at that path. Any other hold is a breach. | `stuck` |
| `cut off` comes in seconds. | It is claimed within 30 s of the revoker reaching a majority of home stores, even if they are full. | `stuck` |

A store is out while it is killed, frozen or silent, or answers 503, and until its last `Retry-After`
has passed. One that rations its requests or is full excuses no delay of news.

A stage counts as claimed when the first admin or revoker says so. A breach of `cut off` or `done`
names the object's kind, who put it and when, and when it was last deleted.

The real program does not say when it commits to a get. So a get that reaches a store after `cut off`
counts, unless the device or that store was frozen from before the claim until a second earlier.

A replay has no vandal or clone, and a kill there loses no unsynced write.
[The simulator](../docs/contributing.md) covers those.

`crates/lab/src/check/tests.rs` doctors an honest record in each of these ways, and shows that the
checker objects. `crates/lab/tests` tests the main job through the `cranny` command line, and scans
disks and stores for keys, names, titles and content.

### Promises that a replay does not check

| Promise | Checked by |
|---|---|
| What a thief with live keys can destroy, and what answers it | drawn runs of [the simulator](../docs/contributing.md); `vandals.rs`, `feuds.rs` and `back_doors.rs` in its tests |
| `--since` also revokes what the thief enrolled | drawn runs; `crates/cli/tests/cli/revoking.rs` |
| A clone stops, and one that wakes after its twin has written overwrites nothing | the first in drawn runs; the second only in scripted tests |
| Versions are kept for the history period; `restore` and `undo` | drawn runs; `crates/folder/src/tests/past.rs` |
| A store cannot alter, move, plant or roll back anything unnoticed | `crates/sim/tests/sim/hostile` |
| `done` waits for a credential that can list or undelete | `credentials.rs` in the simulator's tests; `crates/cli/tests/cli/stores.rs` |
| One `revoke` covers every space; `travel` removes nothing unsaved | `crates/device/tests/drawn`; drawn runs; `crates/cli/tests/cli/pairing.rs` |
| Keys are dropped on `lock` and before sleep | `keys.rs` and `sleep.rs` in `crates/cli/tests/cli`, with a stand-in for logind |
| A power failure loses nothing saved | simulated disks only. No test cuts the power to the real database or folder. |
| Files over 1 MB, and deletions, reach the folder | No test bounds the time, which depends on the download. `placed_s` measures the first, and every folder must match at the end. |
| Merges, ignore rules, brakes and files that belong together | `crates/folder/src/tests` |
| Real providers, proxies and credentials | `crates/store/tests`; `real_stores.rs` in `crates/cli/tests/cli` |

### What runs where

Every store is a process. With `--program`, the stores cut off a device that is `offline`, and their logs
show which devices relay or rotate. Otherwise devices run the product's `cranny-device` library inside `cranny-lab`
processes, each with its own home, folder and connections. Up to 64 devices get a process each.
Beyond that they share, except those that the trace kills, pauses or copies. Beyond 256 on a
machine, the replay tells devices which files changed, since Linux allows too few folder watchers.

On several machines, start the stores yourself with logs named `0.log`, `1.log` and so on, and one
more, empty store for the machines to meet at. Their clocks must agree.

```sh
cranny-lab replay storm.jsonl --store "$URLS" --meet "$MEETING" --share 3/40 --record share-3.zst
# afterwards, on all the store machines at once:
cranny-lab served storm.jsonl logs/*.log --meet "$MEETING" --share 1/4 --record stores-1.zst
cranny-lab check share-*.zst stores-*.zst
```

`crates/lab/scripts/sites` wraps these steps, and can take them on one machine in network namespaces.

Such stores take no faults from the trace. To partition machines or stop them yourself, add
`--watch-stores`. Each share then opens a TCP connection to the stores every second, and prints and
records each outage; compare those times with your own. A machine that cannot reach most home stores
excuses its own devices only. A store that accepts connections excuses nothing, however slow it is.

`cranny-lab cooperative` replays many spaces at once, and takes the same `--share` and `--meet`. Each
machine starts its part of the stores, and each space is checked against all their logs.

`lived-in --saves N` takes long to load. `replay --disks DIR` loads it once, and starts each replay from a copy, whatever its seed, rate and length.
On several machines, `replay --resume DIR` goes on from an interrupted load, once. `crates/lab/scripts/lived-in` prints the traces for that.
Nothing is garbage until every device has published a view, as a `compact` by any writer does, so only
`compact-away`, `compact-faults` and `recovery` free anything.
