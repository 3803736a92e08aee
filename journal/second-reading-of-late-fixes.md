# A second reading of late fixes

A model that wrote none of it read the changes below at 7623bf7f, for code that decides, waits, and acts on the old decision. **Nothing here has been forced on the real programs, or fixed.** The worst comes first.

| where | order of events | harm |
|---|---|---|
| `places/last_shares.rs`, `mark_as_seen` | A removed store with no sign serves a share. The put of the count fails, with any error, which marks the store as too full for the rest of the run. Later its disk is unmounted, and it still counts as showing its past. | a false `cut off` or `done` |
| `places/earlier_words.rs`, `review_earlier_words` | `revoke --since now` adopts a thief's word that a store was wiped. The user then gives an earlier `--since`, and the adoption stays. | a false `done` on a mount point |
| `admin/publish.rs`, `forget_grants_out_if_gone` | Some grants land, one is refused, and the store is restored. A retry within S of the last acknowledgement skips the check, trusts the earlier grants, and commits. | those devices save unseen |
| `provide_keepsake`, `provide_tokens`, `mark_as_seen` | The check passes, the disk is unmounted, and the sign lands on the mount point. Nothing checks after the put. | the mount point passes later looks |
| `revocation/finish.rs`, `examine` | The look ends, and a late put lands. `secure_grants`, or the look at lately emptied epochs, then takes over 30 s. The look is dated after those, so it counts as fresh. | `done` misses the put |
| `revocation/latecomers.rs`, `look_at_lately_emptied` | One admin finishes a revocation, and a put lands. Another, with no `run`, revokes a second device before it has noted that epoch. | its `done` misses the put |

It found nothing in 597c48fb, a3a01593, 6d9d96a5 or bf2fe383.

## Changed tests

| test | as strict? |
|---|---|
| `an_upload_is_not_saved_over_a_loss_behind_a_put_that_was_repeated` | Narrower. Its restored store no longer serves what it lost. With such stale answers, the resumed upload was called saved and could not be read. That is a known issue with no test. |
| `a_reader_that_was_cut_off_for_two_minutes…` | No. It now waits a second after the reader comes online, since a save in that instant was refused on one seed of six. A save may be refused, but this one need not be. |
| `thief-answers-an-unused-invite` | Narrower: the revoker now sees the cancellation before the loss. Only the simulator tests one that it has not seen. |
| `slow_helper_is_relieved`; `limit_a_cut_off_among_saves…` | Stricter; the same. |
| `heirs::…emptied_long_before`; `blob-that-a-store-loses-goes-unnoticed` | Weaker, for reasons that hold: the first pinned a bug, and the second allows one pass of the scrub. |
| `travel-begun-by-an-earlier-release-cannot-finish-on-two-stores` | Reversed: exit 75 now passes. That is accepted, and not fixed. |
| the simulator's rule on links; its users | Yes; yes for safety, and looser for progress. |
