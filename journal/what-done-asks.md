# What `done` asks, and what `cut off` leaves out

## The problem

Nine known issues had one shape: a verdict rested on something that no store could be asked about, or had been asked too long ago.

## `done` after a wait

In one simulated run with lenders, a put landed after the move and 173 s before `done`.

| option | outcome |
|---|---|
| The finishing admin holds its remark of the look back until nothing else is left | Not built. The remark speaks for all earlier epochs, so one revocation's wait would hold up another's, or lose its second look. |
| A duty notices that `done` is waiting | Not built. It misses a wait that ends while the admin is off, and looks again for old revocations whenever one is briefly in doubt. |
| Each look marks its devices as waiting, and a later step lifts that | Built first. `done` then waited for the manifest to be saved, and a device with a hidden pickup showed `cut off` for that moment. |
| **The change that ends a look judges at once, and marks those that still wait** | A `done` that waits for nothing costs no request more. One that has waited costs one more look at that job's epochs. |

Only the admin that asked does this. Other devices say `done` by the first look.

A second `revoke` asks for every name of every epoch that the device held. That costs a get for each blob and epoch, so it is
done only when typed. A store that is out takes no `done` back.

## The review

A store that the lost admin added, a lowered bound and a backdated device all look like honest work, but for when the revoker first
saw them. Asking about everything that a founder ever did would be noise. So each device now dates every epoch at first sight, and a
cancelled invite goes by the first sight that remarks already had. The review applies only where the new keys are of format 4, so an
update reopens no `done`.

**Costs.** Whoever pairs a new laptop and revokes the old admin within two weeks, with no `--since`, must look over its devices and stores once.
Every lost device with a login of its own needs one answer.

## `cut off`

Twice a doubtful `cut off` had been made `pending`, and both times that [hung sound cases](bugs/cut-off-of-a-pickup-that-a-revoked-device-could-copy.md). It now keeps its stage and
names the exception. The device that makes the cut-off works that out, since only it opens the tickets and tries the homes. A bystander's `status` shows none.

**Wrong guesses.** The case of a pickup that 0.3.0 had moved was taken for an early `cut off`. Its log shows that the revoker finds the track, and
says `pending` until the keys are useless. What stays is that the disk opens for good, so that exception is said at `done` too. And a pickup was
first taken for moved once the old one is retired, which a move never does. An announcement now counts, so a device that is
switched off between announcing a pickup and writing it to its disk gets no exception.

## Finer rules of requests

[The design](../docs/design/revocation.md) has the main path. These details were moved from that page.

A revocation names a device and those of its enrolments that stay. All others that it enrolled, known or
not, are revoked with it, and so is all that those enrolled, whatever another request spares.
`crates/protocol/src/lineage.rs` has that rule. Unless its author was an admin then and still is, a request reaches
only that member's own devices. If other people's would have gone along, `done` waits for the word of an admin that would not, given in knowledge of them.

`--since` spares an enrolment only if both its own date and the revoker's first sight of it are earlier. If the
revoker's clock has jumped forward, the moment is moved back by as much. The
request is recorded locally, then in the revoker's log, where any admin takes it up. Its target could
erase that log. So until a rotation, the revoker puts back what is gone of its own log and those of both
devices' sponsors: after 30 to 60 s, at doubling intervals, and at each `sync`. The other devices do the
same more rarely.

The revoker says `cut off` only once the stores have its request. If they refuse that put, it says so with
`cut off`, and keeps trying.

The cut-off runs beside the other steps, which follow one another: [decide](../docs/design/chain.md#deciding-a-record) and
[publish](../docs/design/chain.md#publishing) a rotation, drain, move. While a revoked device holds the newest key, writes queue.
Only one that was asked for before its device knew of that revocation goes on, for at most 30 s, so that a
stream of revocations starves none.

It also asks about a login of the lost device's own, which nobody else can try. A cancellation of an invite counts only if it was seen before the loss.
