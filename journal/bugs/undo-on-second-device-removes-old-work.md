# undo-on-second-device-removes-old-work

**Found by.** The tester of the clients, a model.

**How it showed.** In a space of two devices, `undo` silently takes back all that the lost one did while the other was
off. Ana works on her laptop while her desktop is off. Then the laptop is taken, and she runs `undo --since` on the
desktop. With no third device that has ever saved, no change counts as in doubt. Her honest edit is reverted and her new
file deleted, with exit 0.

**Cause.** With only two devices, `has_witnesses` in `past/doubts.rs` never finds a change in doubt.

**Fix.** It is open. No fix has been tried.

**Tests.** In `tests/cases`: `undo-on-second-device-removes-old-work`, which is expected to fail.
