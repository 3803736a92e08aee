# After `recover`, `undo` deleted all of a space's work

**Found by.** The tester of the manual's steps, a model.

**How it showed.** `undo laptop --since T` on a device recovered with the kit removed the laptop's earlier files and
its invitees' on every device, and exited 0.

**Cause.** A change counted from when it was first seen, which was when the device that ran `undo` first read it.

**Fix.** A change that is dated before the loss is undone only on evidence: no other device could have seen it, or this
one had read the log after that date and it was not there. The rest are in doubt. They stay, are named, and `undo` exits
1 until the user says which clock to believe. A device that is newer than the loss also doubts unrevoked invitees' work.

**Cost.** Undoing a carefully backdated change may need `--distrust-its-clock`. The catalogue is read twice.

**Tests.** The case of this name, and `undo_spares_what_a_colleague_may_have_seen_while_this_device_was_off`.
