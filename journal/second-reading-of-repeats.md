# A second reading of repeats, of `done`'s further looks, and of pairings

## The problem

Past losses came from code that decides, waits, and acts on the old decision. Random faults did not find them. So these changes were read for that shape,
and each suspicion was forced on the real programs: [repeated requests](repeating-requests.md), [what `done` asks](what-done-asks.md), [format 4](format-4.md),
the devices that need a removed store, and pairings that end with a lost space.

## Found and fixed

| old decision | wait | what was forced | fix |
|---|---|---|---|
| These grants are out | A full or refusing store, between two tries of a rotation | The only store went back to a backup, and no connection failed. Saves that `sync` had called saved reached nobody in 45 s. The program before that memory delivered them in 4 s. | A try first reads back the latest grant, and forgets all if that is gone. |
| The old names are absent | The minute that a sleeper gets, or any other step of the job after its look | Old blobs landed 15 s after the move. `done` came with all four served. | A look that ended over 30 s before its job did is made again. |
| The store is out, so `done` stands | None: one failed get was taken for an outage | A second `revoke` was served three old blobs, lost the request for the fourth, and said `done`. | It tries again for as long as the store answers. |
| The paired laptop may be offered this space | A full store, until a later `sync` of another folder | The offer was put after another space had revoked the laptop. Its own program passes that over, but a thief need not. | Each put of offers asks again. |

The cases are `rotation-that-is-tried-again-trusts-lost-grants`, `done-that-waits-for-a-sleeper-misses-a-late-put`, `second-revoke-says-done-past-a-look-that-failed` and
`offer-that-waited-for-room-reaches-a-revoked-laptop`. Each failed before its fix.

**Options for the grants.** Dropping the memory would bring back a rotation that never ends on a store that rations puts. Reading every grant back costs as much as putting it. An age limit ends
the memory just where it is needed. One grant costs one read, and misses only a backup from the middle of the last batch, or a restore within S of it. Those were
[known before](bugs/restore-after-a-change-of-keys-strands-a-device.md).

**A wrong guess.** The first 44 runs with a restore during a change of role all passed, and the memory was nearly called sound. In each of them the admin saved first. The harm shows when a colleague does.

## What held

- **Repeated puts.** By reading, each try takes the write guard, the read lease and its cover anew, and a blob's permit is checked again whenever its lease is renewed. A share is put by the single `put`, and a failed one takes a new ticket.
- **Repeated deletions.** A try does not prove its ground again. Neither did the wait before the first try, and the escrow still counts each unanswered one. No caller was found that a failure used to keep from putting the name again.
- **A restore behind a failed request.** The only store went back at each of a revocation's 82 puts and deletions in turn, and hung up on that one. In 38 more runs one put was refused for 12 s around the restore.
  No restore before the last look gave a false `done` or lost a save. In four the laptop then fetched nothing, but exited 1 and not as revoked.
- **The review.** `done` asked about a thief's store with the revoker running, with three admins, and with a revoker that became an admin afterwards.
- **A second `revoke`** does not say `done` where the store refuses the deletions, or turns one get away.
- **Read, and not forced:** the slow look at a blob, the devices that need a removed store, format 4's trial of room, the gate across its reading of other spaces, giving up a login after its trial, and the move of the cut-off and the drain into their crate.

## What stays

- A put or a restore that lands after its name was last asked for is missed by that `done`. An admin that was stopped for 40 s during its look's last answers said `done` over four such blobs. Some such moment always remains.
- A restore just after `done` left one colleague without another's save. The program before these changes did the same for over 90 s, so it is likely the known issue of a device that has not read its new keys.
- By reading: a second `revoke` forgets what a store has served, if that then goes out altogether before the look ends. And an admin that saw a thief's store under an earlier release has no date for it, so `done` does not ask.

## The changed tests

| test | as strict? |
|---|---|
| `r10`, `r19` | Yes. Each fails every try where it failed one, and keeps its assertions. |
| `cut-blob-on-a-full-store-is-never-mended` | Yes for the repair. It demands other words, and its control keeps the old ones. |
| The lab checker's rule for a restore | Yes. It skips only a change that the restore undid and that no manifest has. The change before that must then be saved, on the disk, or replaced by its user. One that the client replaces is still lost. |
| The cases that format 4 changed | Yes, but for `login-from-another-space-is-not-waited-for`, which no longer has an earlier release read an updated member's changes. |
| The cases that format 4 deleted | Their updated admin in format 2 cannot happen. An updated member under an old admin can, and the cases of a restore and of remarks were not kept for it. |
| `cut-off-misses-a-trash-on-a-read-only-former-home`, `erased-announcement-hides-a-pickup-that-an-earlier-release-moved` | No. They were expected to fail, and now pass on a `cut off` that names its exception. The harm is told, and not prevented. |
