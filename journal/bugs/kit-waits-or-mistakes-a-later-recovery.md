# The kit waits for a lost home, and a later recovery looks like an earlier one

## `clones` 2701140075 at 39186df2

Store 2 was full through a change of keys, and store 0 was then destroyed. The kit found the newest marker on store 1 alone, and so discounted store 2.
That is right: store 2 looks the same if it has gone back to a backup, and then an earlier recovery may be on no store that answers.
`recover` asks whether store 0 is gone for good. The simulated user never answered.

The user now does, but only if a remaining home lacks that marker, which the simulator checks on the stores themselves. With two sound homes the kit must still need no answer.
The script is `the_kit_does_without_a_lost_home_only_when_told_to_if_another_has_missed_the_last_keys`.

## A later recovery

An admin that recovered with a home out later asks that home for the kit's grant to itself. It cannot open that, and takes any bytes but its own for an earlier recovery's.
But each recovery put its epoch under all the kit's earlier numbers too.

| option | verdict |
|---|---|
| Drop the alarm once the kit has signed any later rotation. | That recovery may have missed the same home. |
| Copy the kit's earlier grants to itself as they are, and make one anew only if it is gone. Chosen. | One read for each earlier number. The old grant leads to the next. |

If every home had lost that grant before the later recovery, the false alarm remained. The project's own records admitted that, and a developer, a model, scripted it.
A grant that was made anew lies on a quorum, and an earlier recovery's only on the home that was missed. So the same bytes on a quorum raise no alarm, if the kit has since signed on this
admin's own chain. The script is `a_lost_grant_that_a_later_recovery_makes_anew_is_no_sign_of_an_earlier_one`.
