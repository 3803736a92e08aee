# A second reading of the proofs

Some open bugs rest on an argument that no fix is possible. A model that wrote none of those arguments read them, and the code that the remedies name. It built and ran nothing.
So each verdict is model-labelled, was given before [any remedy was tried](#what-came-of-the-remedies), and each size is a guess that leaves out tests.

A proof *holds* if nothing both prevents the harm and keeps the promises. `pending`, a refusal and a question are true answers, so a proof must rule those out too. A cost is no proof.
The worst come first. Paths are under `crates/`, without `src`.

| bug, and its argument | verdict | why | smallest remedy | lines |
|---|---|---|---|---:|
| [`done` spares an accomplice that was dated back](what-no-store-prevents.md#what-a-thief-can-sign). It looks like an old device. | **Overlooks a true answer.** | The later admin knows that it came after the theft, and has only the thief's date. `undo` already doubts such dates. `done` does not, and the accomplice reads on. | `engine/revocation/along.rs`, `undecided`: with `--since`, such an admin names each device that a lost admin let in. Record the user's answer. That list already holds `done`. | 50 |
| [A deletion times out, and lands after a restore](escrow.md#what-is-left). A client would have to keep every blob for ever. | **Fails.** | Only a blob whose deletion went unanswered is at risk, and the mover has it in escrow. It lets go S later. The proof holds only for a mover that is gone for good. | `engine/blobs/disposal.rs`, `delete_proven`: mark that deposit as in doubt, also if a retry succeeds. `escrow.rs`, `release`: watch it as long as a late put, and across runs. Only keeping it for good closes the gap wholly. | 50 |
| [`done` misses an erased save with no tally](witnesses.md#erased-saves). It would add a round trip. | **No proof**, as its author says. | A save could wait for its tally. | `engine/logs/publish.rs`, `put_each_queued`: put the admins' tally before a save is reported. It costs a put for each admin. | 40 |
| [Two images overwrite a save](resumed-images.md). A read-back or a contest takes over 2S. | **No proof.** | Both arguments are costs. The read-back was built, and worked. A put that was frozen on its way does need the contest. | `engine/logs/publish.rs`, `flush`: wait for `outlast_twins` on a virtual machine. Tests that run in one change their timing. | 40 |
| [A card misses a listing key that begins to undelete](bugs/card-misses-a-replaced-key-that-undeletes-after-the-theft.md). `pending` would end many cards. | **Overlooks a true answer.** | The device knows that the key is not cancelled, and that the card cannot try it. Cancelling it ends the doubt. | `engine/cards/sheet.rs`, `sheet`: set `Flaw::Withheld` for any outstanding credential of a home. The card still deletes the shares. | 5 |
| [A card misses a space after its store goes back](bugs/card-misses-a-space-after-a-restore-since-the-theft.md). No client can tell. | **Part.** | It holds if the card knows no other store. In the pinned case it knows a home that was not restored. | `engine/cards/keep.rs`, `keep_card`: leave the log's length on each space's homes. `using.rs`, `take_on`: a shorter log is `Doubt::Gap`. | 60 |
| [A card says `cut off` of another member's new home](bugs/card-says-cut-off-of-a-home-under-other-names.md). It sends a new colleague's bytes. | **Part.** | It does so only because the program reads nothing else of the computer. It holds after a new installation of the system. | `device/predecessors.rs`, `note_predecessors`: each entry states a keyed hash of the machine's id. An equal one marks a predecessor. | 50 |
| [A removed store with no keepsake is believed](places.md#removed-stores-and-full-ones). Its share may be gone for a good reason. | **Overlooks a true answer.** | A place with no sign can give `pending`. `store destroyed` ends that. | `engine/places/claims.rs`, `require_own_contents` and `homes_to_count_on`: there, count a deletion only if the share was seen first. Keep that sight on disk. | 50 |
| [An erased tag misleads a second admin](bugs/erased-tag-hides-a-mount-point.md). A stolen admin would know any name. | **Fails.** | It does not know a name from the pair secret of two other admins. | `engine/places/mod.rs`, `judge_place`: ask for such a tag. Whoever finds a place blank puts one for each admin. | 40 |
| [A vaulted file's first copy is lost in a restore](bugs/sole-store-goes-back-as-a-first-copy-is-deleted.md). There is no token, and an earlier release would put none. | **No proof.** | With no token the device cannot tell, yet lets the blob go. | `engine/blobs/first_copies.rs`, `may_have_gone_back`: say yes if no token lies on the blob's store. That costs room. The gap before the token needs one from the lender too. | 25 |
| [A slow script in a mount deletes unseen work](bugs/save-that-halts-for-long-in-a-mount-deletes-unseen-work.md). Any bound fails one story. | **Overlooks a fix.** | The stories are alike, but the errors are not. With no bound, only a version that the remover never saw comes back, and only once. That is a needless copy in place of lost work. | `mount/tree/departures.rs`, `is_recent` and `note_departure`: never expire such a removal. Beyond 64, hold the deletion. | 30 |
| [The same during a conflict](bugs/slow-save-during-a-conflict-in-a-mount-deletes-unseen-work.md). It looks like the next edit. | **Overlooks a fix.** | The same. | `mount/tree/departures.rs`, `resume_save`: go on also if the saver's own conflict copy has the name. | 25 |
| [A rename on exFAT overwrites a save](bugs/save-before-a-rename-is-overwritten-on-exfat.md). A copy would overwrite an editor's bytes too. | **Fails.** | A copy with `O_APPEND` overwrites nothing. A save by rename is safe, and one in place can only gain a tail, which a hash shows. Refusing that disk is a true answer too. | `platform/directory/renaming.rs`, `give_name`: create exclusively, append and compare. A half file shows meanwhile, and needs a record for a crash. Or refuse. | 80, or 15 |
| [A stalled `rm -r` publishes ignored files](bugs/stalled-copy-publishes-files-before-their-rules.md). It looks like a rule that was lifted. | **Overlooks a true answer.** | No promise says when an ignored file must be published. Returned rules already wait for their user. | `folder/ignores/lingering.rs`, `keep_lingering`: keep a deleted rule while it covers something, until the user saves a rule file there. `status` already lists it. | 20 |
| The same for a copy whose rule comes late. | **Part.** | It holds for a copy that is silent. One that is seen to grow is published after 15 s by choice. | `folder/filling.rs`, `add` and `end_fillings`: wait while it grows, and list its files as unsaved. | 20 |
| [A restored mount saves a discarded draft](bugs/restored-mount-saves-a-discarded-draft.md). The disk is exactly as it was. | **Part.** | It holds for an image of the disk. The pinned case copies files, and `Home::whereabouts` sees a new inode. | `mount/tree/inherited.rs`, `look_up`: hold drafts if the home's lock file is another. Keep that sign apart from the boot's id. | 30 |
| [A demoted writer dates new changes back](forged-data.md#proofs). A queued change must not be dropped. | **Part.** | It holds for a saved record. A change that was only queued may be refused, if its author is told. | `engine/state/chains/backdating.rs`, `withhold`: leave out a reader's carried versions, and tell it. All readers must agree, so this needs a format. | 100 |
| [Live keys destroy content and unread saves](forged-data.md#proofs). Whoever can read a name can delete it. | **Part.** | It holds for each copy that the thief can name. It does not rule out one more, under a secret of the author and the kit. | None is small. That copy doubles the puts and the room, and needs a format. | 500 or more |
| [A thief has copied another device's shares](what-no-store-prevents.md#a-thief-that-can-name-a-pickup). The revoker's answers are those of a true cut-off. | **Part.** | It holds for a thief that nobody knows of. The revoker does know if a revoked device could name a pickup that has not moved since. | `engine/revocation/evidence.rs`, `evidence`: report only `done` for such a device. | 30 |
| [A stolen admin adds its own store](what-no-store-prevents.md#what-a-thief-can-sign). That keeps only what the thief could have fetched. | **Part.** | It holds for this revocation. The store stays, and keeps what later revocations delete. | `engine/revocation/evidence.rs`, `evidence`: `done` waits for a person's word on each store that the lost admin added. | 60 |
| [No admin heeds a card whose announcement was erased](what-a-card-cannot-know.md). Nothing tells its request from a stranger's. | **Part.** | The card can carry its device's signature. A thief can still erase the request. | `engine/cards/plead.rs`, `leave_at`, and `hear.rs`, `hear_alarm`: send and check that signature, in a new record. | 80 |
| [A deletion in mid-restore is saved](holds.md#deletions-that-come-first). It looks like `rm`. | **Part.** | It holds for the saving. Not asking later about one that `sync` saved is a choice. | `folder/hindsight.rs`, `note`: note those too. | 5 |
| [A credential opens another store](what-a-card-cannot-know.md). Nothing lists its addresses. | **Part.** | It holds for unknown addresses. The open entries are about the space's own stores. | `engine/cards/sheet.rs`, `may_tell_card`: require a trial that passed. | 30 |
| [A save after a sole store's backup, or a restore late in `store remove`](escrow.md#what-is-left). | Holds. | The user chose one copy. `check` names the files. | | |
| [A put lands after `done`](bugs/late-put-stays-after-done.md). | Holds. | A dead writer tells nobody, and no wait is long enough. | | |
| [A store goes back with no witness](what-no-store-prevents.md#a-store-that-goes-back), or [forgets a loan](bugs/fresh-backup-hides-another-lenders-loan.md). | Holds. | Nothing that runs has seen the later state. It does not cover the hour between a running admin's looks, which is a choice. | | |
| [A second thief](what-no-store-prevents.md#a-second-thief), and a sleeper that is locked out. | Holds. | The thief can undo any look or repair until it is revoked, or the pickup has moved. | | |
| [A reader knows only the thief](what-no-store-prevents.md#a-reader-that-knows-only-the-thief). | Holds. | `done` waits by name, which is true. | | |
| [A raised bound or slow flag, two admins that remove each other, an upgrade, a leaked invite, erased papers, a withheld warden key](what-no-store-prevents.md#what-a-thief-can-sign). | Hold. | Each ends in a wait, a refusal or a question. | | |
| [Drawn ids, an archive's dates, links of format 1, a released program's lost grants](forged-data.md#proofs). | Hold. | Old records and programs cannot change. That a date cannot be trusted is no reason to trust it, as the first row shows. | | |
| [A trash undoes `travel`](bugs/backup-opens-from-a-trash-after-travel.md). | Holds. | Only the provider can end it, and the command exits 1. | | |
| [A thief's false sheets, a printed page, a silent store, a replaced and renamed file](what-a-card-cannot-know.md). | Hold. | `cut off` promises nothing against live keys. The last two end in `pending` and a stopped link. | | |
| [An old file with no time, or an edited old copy](bugs/restore-that-looks-like-work-is-saved.md). | Holds. | Each is exactly an edit, and the history keeps what it replaces. | | |
| [An unseen file comes back](bugs/unseen-file-comes-back-after-a-restore.md); [lifting the last rule takes two saves](bugs/lifting-the-last-rule-takes-two-saves.md). | Hold. | Each takes the error that loses and leaks nothing. | | |
| [Nothing opens without the stores](nothing-opens-without-the-stores.md), [nor does a mount](mount-with-no-store.md). | Holds. | What the disk alone opens, its copy opens. | | |
| [Files wait during a refill and an outage](bugs/refill-and-an-outage-make-files-late.md). | Holds. | One share cannot rule out a cut-off. The refill gives shares back before it copies blobs, so the gap is already short. | | |
| A cut-off needs [a first store](bugs/first-store-of-upgraded-space-blocks-cut-off.md), [an uncleared one](bugs/home-that-is-off-before-it-is-cleared-holds-done.md) or [a leaving one](bugs/leaving-store-blocks-an-admins-cut-off.md). | Hold. | A store that is out for the revoker may be up for the thief. `pending` is true. | | |

## What came of the remedies

Each bug's own file has the details, and [the known issues](../docs/reference/known-issues.md) have what is left of those that were built.

| outcome | remedies |
|---|---|
| Built | the slow script and the slow save in a mount; the card's listing key |
| Built, and a part of the bug is left | the backdated accomplice; the deletion that times out; the card after a restore; another member's new home; the store with no keepsake; the erased tag; the first copy; exFAT; the restored draft; the credential on another store |
| Tried, and not kept | [the tally](bugs/done-misses-an-erased-save-with-no-tally.md); [the pickup that a thief could copy](bugs/cut-off-of-a-pickup-that-a-revoked-device-could-copy.md); [the deleted rule](bugs/stalled-copy-publishes-files-before-their-rules.md) |
| Not tried | two images; the copy that is seen to grow; a stolen admin's own store; a deletion in mid-restore; and the three that need a new format |

The guesses of size were low. The deletion that times out took about 200 lines, where 50 were guessed, and its first form kept `travel` waiting for 16 minutes.
