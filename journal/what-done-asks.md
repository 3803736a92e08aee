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
