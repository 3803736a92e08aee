# Earlier epochs, asked for from the request on

## The problem

A put can land after a move's look. So since e1d4399e each move also asked for every name of the epochs that were emptied in the last 16 minutes. It did that last, beside its own look, and
an admin that runs one command at a time never stopped: only the duty of a running admin counted a look as an epoch's last. The 24th revocation took 5,352 requests and the first 863, even 17 minutes apart.

A second reading had also suspected two false `done`s. Both were real, and each is now a test in `crates/sim/tests/sim/looks.rs`.

| order of events | cause | fix |
|---|---|---|
| The look ends, a put lands, and reading the grants takes 40 s. | The look was dated after all that ran beside it. | Its proof carries the time at which the names were asked for. |
| One admin finishes a revocation and a put lands. Another, which has not run since, revokes a second device. | An epoch with no record counted as old. | An epoch counts as old only with a record of its last look. |

## The design

`done` asks for every emptied epoch that this admin has not asked for at least 16 minutes + S after it learnt of the emptying. It may do so from S after the request, so that the look passes during the ballot, the drain and the move.
The S is there because a put that landed just before the request may not show sooner. Live epochs, markers and counts are still asked for last.

- Every look is recorded with its time. So one serves all the revocations that were known S before it began, whatever it was made for.
- A look that is late enough counts as the epoch's last. That ends the growth.
- An admin that repeats another's look now leaves out the epochs that have had their last look on it.

**What is weaker.** A put that lands in an earlier epoch during the revocation is not found by that `done`, but by the look at 16 minutes. An early look serves for two minutes, so a longer move asks again at its end.

**What still grows.** Within 16 minutes, each revocation asks for one more epoch. No design avoids that while any name may be a late put's. The test of the cost therefore waits 17 minutes between revocations, where it once waited none.

## What no look finds

A put of a new epoch can be on its way while every store goes back to a backup from before that epoch. If its issuer is lost too, no running device can find that key, and `done` leaves the object.
A simulator test met that with an empty marker, when a change of timing moved the put across its restore. The test now lets the put land first.
