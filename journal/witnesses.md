# `done` waits for named witnesses

**Problem.** Three cases and three `limit_` scripts showed a thief getting or destroying new work after `done`: by
[an unused invite](bugs/thief-answers-an-unused-invite.md), by [a sleeper](bugs/sleeper-saves-where-the-thief-reads.md), and by
[an erased record](bugs/live-keys-destroy-what-they-name.md). No store prevents these. But each could leave a trace, so that `done` need not be false.

## One mechanism

`Evidence` lists absent witnesses, and `revoke --without NAME` waives one. A waiver names the device, whatever it is waited for: one for each cause could not
be recorded until the cause is known, which is after the move, so a stopped command would lose it. Waivers keep their signatures in archives, or a stolen
admin could forge one beforehand.

Only admins can read reports and tallies, so the finisher marks the absent in its log for everyone else. An admin also marks them heard. A device could
say so itself, but not in format 2, and not that its old copies are deleted.

**Not built.** The wait does not end by itself when the lost device's logins are cancelled. Epochs record who was denied a credential only if it can
list or undelete, so that would be a guess for most stores. A person says it with `--without`.

## Invites

| question | choice | why |
|---|---|---|
| When is one used? | when its joiner has written | The thief can replace an answer that is not collected yet. |
| Expiry | A joiner sends no request after it. | It used to allow its clock an hour, in which the thief could answer. The other way was to hold `done` for that hour. |
| Cancelling | deletes the secret | A refusal alone can be overwritten by a later thief. |
| A paired device's later offers | do not count | **First they did.** The drawn runs of whole devices then never reached `done`: such an offer lasts 30 days, and is open whenever the other device sleeps. It lands in an empty folder, and a device that has heard of the revocation drops it. |

## Sleepers

"Knows no other admin" was the wrong test. A sleeper that knows an honest admin is still kept if that admin has issued no grant since, and one that knows only
the kit is safe after a recovery. `protocol/src/earshot.rs` follows the grants that no thief can name. A known admin that comes online rotates, which ends the wait.

The earlier trial named every idle device. Now each device puts one report for each admin appointed after it joined, spread over 10 ms for each device of a crowd.
Reports to every admin would have cost that many times more. The finisher reads only the reports of devices that the chain and the logs leave in doubt.

### Asking the members

A device that asks only after a gap leaves a hole: the thief can hide a promotion from a running device too. So an answer expires, and a job that relies on asking
lasts as long. A device asks for good once it has known a single admin, revoked members included, or the thief would end it with one record.

Failing seeds of the eight devices on ten requests a second, and of the minute of overload:

| variant | rationed, of 100 | overload, of 12 |
|---|---:|---:|
| neither asks nor tallies | 6 | 1 |
| tallies alone | 5 | 1 |
| and 16 devices ask, once a minute while they save | 33 | 4 |
| the same, but first at the start of a run, and every five minutes while requests are scarce | 8 | 3, and 8 of 36 |

Most failures of the third came in the first 20 s of the ration, when every writer asked at its first save. So the
[earlier attempts'](bugs/sleeper-misses-a-promoted-revoker.md) failures were no chance. The price of the last row is a stated limit of four minutes. Waiting those out
before every such `done` would remove it. So would naming these sleepers too, which holds `done` for devices that are safe.

That limit was a false `done` by choice, and it also covered any link on which a look takes a second. So the five minutes are gone, and the early asking stays.
The slow flag could not have told the revoker to wait longer, since the thief can erase it. `a_device_on_a_slow_link_finds_that_revoker_too` has the story.

## Erased saves

| where the writer's count lies | puts | against a stolen admin | left after `done` |
|---|---|---|---|
| under the warden key | one | no help | every former admin can read each writer's count for ever |
| the same, mixed with the epoch's key | one | no help | nothing, if each move deletes one more name for each device |
| **under each admin's pair secret** | one for each admin | helps | a count that its reader knew |

A later admin cannot read the last, which is a limit. The tally follows the save. Beside it, one could count an entry that never landed, and hold `done` for an
innocent sleeper. Before `saved`, it would add a round trip to every save. Its pause grows with devices times admins, so no space spends over 100 puts a second on it.

`travel` cannot wait for a reader: views cover only manifests that supersede a version, and the other device is often off. It says what is not known to be read, and
waits only while a revoked device can still erase that.

## Smaller ones

- **A hidden demotion.** Putting the commit back is not enough, since the thief erases it again along with its grant. The commit goes to the former admin under their pair secret.
- **Both admins travel.** `travel` refuses while the kit needs a signpost. The case deletes all that the founder had put, and recovers.
- **A backdated edit.** A read-only device that has had to carry one names its author.
- **Found on the way.** An admin took a report of a brand-new epoch, whose marker was still stale, for a forgotten one, and rotated for nothing. It now waits S first.

## Finer rules of witnesses

[The design](../docs/design/revocation.md) has the main path. These details were moved from that page.

| witness | is waited for if | until |
|---|---|---|
| an invite | the lost device's log tells of it, or a *counterfoil* that it left for the finishing admin and can no longer name. Both are saved before its code is shown. | it expires or is cancelled, or its joiner has written or is revoked. One from before `--since` whose joiner goes with the lost device stays open. |
| a sleeper | the lost device was an admin, and every line of grants from the last epoch that the sleeper is known to have passes a revoked issuer | its log or report shows a later epoch, or an admin that it knows has rotated, which that admin does unasked |
| a writer | its *tally*, the last sequence that it saved in each epoch, is beyond the closing | those manifests are carried, and their old copies deleted |
| a writer, or the lost device itself | an admin has found a [gap](../docs/design/repair.md#gaps) in its log | the same |
| an admin that the kit let in | it has yet to ask a home that was out whether it knows of an earlier recovery | it has, and says so in a remark |

The admin that finishes a job reads the reports and tallies beside its read-backs, and marks the absent in its log before it calls the epochs empty. Any admin marks
them heard. A sleeper that would find the keys by [asking](../docs/design/chain.md#publishing) is not marked: the job lasts a minute instead. Marks and waivers are signed [remarks](../docs/design/documents.md#remarks), so
in format 2 they count only on the device that made them. A writer puts a tally at most once a second, or above 16 devices once a minute, and also before a `sync` returns and as it closes.
It puts one for each admin, new ones included, and a second later, unless requests are scarce, for the kit. That hands them to the admin that it lets in.
