# What a thief can sign

The simulator's vandal only erased and replayed, so every sweep passed while each field of an epoch, and
most facts, were believed on their signer's word. Scripts that sign showed a false `done` or a lost
document for each row below. They are in `crates/sim/tests/sim/forgeries/`, and each fails on the first
release. The stored format had to stay, so every fix is a rule for readers or for the admin that acts.
The [agreed chain](agreed-chain.md) has since replaced the rules for copied keys and forgotten revocations.

| the thief | the rule |
|---|---|
| enrols a copy of another's X25519 key, or the kit's | Only one spelling of a key can be enrolled. The next rotation revokes the weaker claim, and no cut-off deletes a grant name that is still in use. |
| calls an epoch empty, a piece moved, a blob long freed or a store destroyed | The admin that finishes the thief's revocation asks the stores itself. |
| leaves a revocation out of its epoch | An admin revokes again whomever it has cut off or seen `done`. |
| dates a manifest back to a role that it has lost | Once that epoch is closed, only a writer's facts count. A demoted writer says at once that it owes nothing. |
| revokes its owner's admin device from a phone | Other people's devices stay, and `done` waits for an admin's word on them. |
| asks without the right, and is promoted later | A request needs the role both when it was made and now. |
| claims another's upload | Half of an upload's id is a hash of the other half and its owner. |
| erases its grants to a sleeper | A device looks whether anything is left of its epoch before it saves. |
| promotes an admin without the warden key; seals a ticket that does not open | That admin closes nothing, and that device goes from `pending` straight to `done`. |

## Options that were dropped

**Refusing the second enrolment of a key** depends on the order of reading. An admin that read the thief's
log first would ignore the real device and lose its writes in silence. Nothing in the format proves who
owns an X25519 key, so one admin guesses and says so in an epoch. A wrong guess costs a new join.
Comparing bytes is not enough either: the top bit and the eight small-order points give 16 spellings of
one key.

**Keeping track of who vouched for each fact** fails on archives, whose closer can put a report in anyone's
mouth, and on the `emptied` flag, which has no author. So an admin records only what it knows first-hand:
that it finished a move and who reported pieces, or that it has looked. All else is looked at once, with
one get for each name and store, during a wait that the move has anyway. A space with one admin and no
helpers pays nothing until an admin is revoked.

**Putting the doubted epochs in the next job** needs no new code, but helpers would rebuild every blob from
local files and upload it again.

**Making revocations permanent for every reader** breaks feuds: a sleeper that saw the thief's epoch first
would shut the honest admin out for ever. As a rule for issuers it is free, since the device's pickup is
already destroyed.

**Refusing a backdated manifest whole** is what the first engine did, and a demoted device with a queued
write then never saved again. A `Drop` still counts if all that it names is garbage anyway, so that an
honest compactor and its readers keep the same history.

**Merging rival claims to an upload** needs no new ids, but two sets of hashes cannot be merged, and a
thief could strip them from every old upload. Six random bytes would collide within a few million uploads,
so a device checks its own table before it uses an id.

**A sleeper that checks the commit** would fetch megabytes in a large space, so it checks the marker, at most
once in a drain's time. A vandal can delete both and stop saves until it is revoked. That is the price of
failing closed, and it could already stop them by revoking a sibling.

## Entering while a home is out

To outlast the loss of either of two stores, each must open the pickup alone, and then a cut-off needs
both. No scheme avoids that, so the joiner makes an ordinary ticket of two homes, which the first release
also understands. Moving a two-share pickup sooner had been tried, and cannot help if the disk goes before
the third store returns. The first pickup stayed for backups, so that device's `cut off` always waited for
those two stores, until [forwards](forwards.md) let it go.
