# undo-on-second-device-removes-old-work

**Found by.** The tester of the clients, a model.

**How it showed.** In a space of two devices, `undo` silently takes back all that the lost one did while the other was
off. Ana works on her laptop while her desktop is off. Then the laptop is taken, and she runs `undo --since` on the
desktop. With no third device that has ever saved, no change counts as in doubt. Her honest edit is reverted and her new
file deleted, with exit 0.

**Cause.** A change was in doubt only if a third device could have seen it. But that nobody saw it is no evidence of
when it was made.

**Fix.** Only one thing now shows that a date is false: it lies before that of something from the lost device which this
one had read before the loss. A save of this device's own no longer counts as having read everything, since it may have
been queued offline. A change in doubt that `undo` goes back to is named too.

**Cost.** More backdated changes are in doubt, and need `--distrust-its-clock`. No record can settle those, so the
option stays.

**Tests.** The case of this name, and `undo_names_a_change_in_doubt_that_it_goes_back_to`.
