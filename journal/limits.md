# What became of the first release's limits

`docs/security.md` at `2dfd085` stated 40 limits, counting each row or paragraph that says one thing.
The [agreed chain](agreed-chain.md) was to remove each, or to show that it
follows from one of the five things that [such stores make impossible](../docs/security.md#limits-of-cut-off-and-done):

1. Until `done`, live keys can read and destroy what they can name.
2. A request that is on its way can land after `done`.
3. A store that is restored, or is not as declared, voids what was concluded from it.
4. A stolen admin can force the kit, and can keep a device that knows no other admin.
5. Two running copies of a device are one lost device.

Four are gone, two more are gone but for a rest that follows from the five, and 32 follow from them. Two are choices.

| | the limit at `2dfd085` | now | why |
|---:|---|---|---|
| 1 | A rotation misses a joining admin, whose revocations leave that epoch behind. | gone | Joining is a record of the chain. |
| 2 | An erased enrolment hides an admin from the kit. | gone | The chain names it, and its letters carry its papers. |
| 3 | A writer reports pieces of a move as finished. | gone | Its own revocation looks again. |
| 4 | A joiner with two shares is locked out by one lost disk. | gone | Either share opens it. In exchange its `cut off` needs both stores. |
| 5 | A late commit begins an epoch that `done` did not know. | gone, and 2 | The epoch was decided before it was put. The object itself can land late. |
| 6 | A writer signs two versions under one id. | gone, and 1 | An id names its author, so it can do so only to its own. |
| 7 | Live keys delete or overwrite old objects, and hide news. | 1 | |
| 8 | They erase the record of their own revocation. | 1 | Its author puts it back. |
| 9 | They let another device of their owner's in. | 1 | It takes an admin now, and `--since` revokes it. |
| 10 | They revoke or lock out the owner's other devices. | 1 | |
| 11 | They raise and delete slow flags. | 1 | |
| 12 | A writer changes and deletes documents, and ends links. | 1 | |
| 13 | A writer adds data that the move must carry. | 1 | |
| 14 | An erased record hides what it named from the move. | 1 | |
| 15 | The archive is destroyed before any admin has read it. | 1 | |
| 16 | An unused invite is answered by the thief. | 1 | |
| 17 | Live keys copy another device's sealed shares. | 1 | |
| 18 | An admin that was offline dates an enrolment from when it heard of it. | 1 | The only other date is one that the thief signs. |
| 19 | A get is served after the cut-off. | 2 | |
| 20 | A put lands after the move has deleted its name. | 2 | |
| 21 | A device saves until it is cut off. | 2 | |
| 22 | A thief with a credential puts objects at old names. | 2 | No store can refuse a writer. |
| 23 | A restored store shows what it held until it is swept. | 3 | |
| 24 | A cut-off misses a pickup while one home is out and another has lost data. | 3 | |
| 25 | A store that is declared destroyed is taken at the user's word. | 3 | |
| 26 | A stolen admin declares history to be garbage. | 4 | |
| 27 | It revokes devices, and changes roles and stores. | 4 | It can no longer move a store or undo a revocation. |
| 28 | It deletes the grants that it issued. | 4 | |
| 29 | It revokes the admin that is revoking it. | 4 | |
| 30 | It shows a sleeper a rival history. | 4 | The sleeper now recovers without joining again. |
| 31 | It keeps a device that has never heard of the revoker. | 4 | Reports close this for any device that knows another admin. |
| 32 | It hides from a sleeping admin that it was demoted. | 4 | |
| 33 | An admin that joined after a theft has only the archive's word for dates. | 4 | |
| 34 | Two copies overwrite each other's writes. | 5 | Within S + 3 s, where it was 30 s. |
| 35 | They lose the record of an enrolment or a link. | 5 | |
| 36 | A copy compacts away a version whose replacement is lost. | 5 | |
| 37 | A copy moves content under a key that its twin hides. | 5 | |
| 38 | The kit is used on two machines at once. | 5 | |
| 39 | The kit cannot be revoked. | a choice | Whatever could revoke it could also keep its owner out. |
| 40 | A gone admin's grants and the revoked device's notice stay in the stores. | a choice | They lead to no data. Only that admin could name its grants, and the notice tells the device why it stopped. |
