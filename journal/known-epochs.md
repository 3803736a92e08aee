# Known epochs

## The problem

`thief` 520001682 left a commit readable after `done`. Its narration at f2c801d8 shows why. A thief forks. One honest admin ends that by a reset, and
commits and writes in epoch 4/4d. The other, who has seen none of it, signs a `Close`, which makes that whole side void. The first admin follows, and
4/4d is on no chain. Jobs take their epochs from the chain, so nobody empties it.

A scripted test showed the same cause from the other end: a device knew of a rival only while a grant led there, and saved again once the stores lost that grant.

## Options

| option | verdict |
|---|---|
| Take a void fork in by a reset. | No. A revoked admin's thief could then force resets for ever, and appoint admins by them. |
| A new table of known epochs, with a row added wherever one is dropped. | No. There are five such places, a sixth would be forgotten, and existing homes would have no rows. |
| Use the table of epoch keys, which is never pruned, and record only what has been *emptied*. | Chosen. Whatever is known, on no chain and not marked is due. That also covers what earlier releases left. |

Epochs that a device has only been told of, by a letter, a report or a grant, join that table when a chain makes them void. A rival that is not void
is stored with those that admins were told of, and the device looks for grants beyond it, since the reset may go on from that side.

Only admins empty such epochs. With 2,000 writers on a void fork, each would read every log of it. An honest epoch there has an honest admin, whose
letters tell the others. A writer's own saves are carried and deleted by that writer. What only a writer knows of is therefore the thief's own commit.

## What went wrong on the way

- The first version emptied the epoch, and the commit was back within two seconds. Looking for grants copies a commit that too few homes have, and
  each admin did that during the other's deletions. A void commit is no longer put back.
- With the rival kept, the writer rightly saved nothing, and the admin of the other side then said a false `done`. The writer had never saved on its side, so it had
  never reported it. A device now reports its side when it finds a fork. The old test ended before that step.

## Cost

A device that has seen a fork stays stopped until a chain covers it, even if the stores lose every trace. Revoking the absent side's admin ends that.

**Tests.** `crates/sim/tests/sim/races/known_epochs.rs`.
