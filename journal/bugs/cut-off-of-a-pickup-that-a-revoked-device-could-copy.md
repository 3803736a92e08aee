# `cut off` is said of a pickup that a revoked device could copy

**Found by.** A model that gave the proofs [a second reading](../second-reading-of-proofs.md).

**How it shows.** An admin is stolen and revoked. A laptop that has been off since is then lost, and is called `cut off`. The first thief can name its shares. If it has copied them, the laptop's disk
opens until `done`.

**Cause.** The revoker does not ask whether the pickup has moved since someone who could name it was revoked.

**Attempt.** Each device noted the epoch of every announced pickup. A target whose pickup was older than such a revocation stayed `pending` until its keys were useless. That took 40 lines, and the pinned script
stopped showing the bug. Two others failed. In `done_waits_for_a_thiefs_device_that_was_also_revoked_by_name`, a device that was `done` went back to `pending`, and not to `cut off`.
`a_key_whose_secret_a_thief_withholds_hides_no_pickup_from_the_admins` never saw `cut off`.

Whoever revokes a stolen phone and then a stolen laptop would never hear that the laptop's client and disk are cut off. `revoke --until cut-off`, and `recover` for an admin that goes, would wait for the whole move.
So it was not kept. A `cut off` that says what it leaves out needs a stage of its own. Earlier releases also kept no note of when a pickup moved, and a card cannot know.

**Outcome.** `cut off` names the earlier device as an exception. [The journal](../what-done-asks.md) has the design.

**Tests.** `cut_off_says_that_it_leaves_out_a_pickup_that_a_revoked_admin_could_copy`.
