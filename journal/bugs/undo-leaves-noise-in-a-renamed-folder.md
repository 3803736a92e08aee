# `deletions --undo` left noise in a renamed folder

**Found by.** The tester of the clients, a model.

**How it showed.** A colleague renamed the folder after 15 files had passed the brake. They stayed noise, and the command exited 0.

**Cause.** The burst was looked for only at its old paths.

**Fix.** This device's last version there is followed to wherever its bytes are now. If that is not on this device, the command fails and names it.

**Cost.** None.

**Test.** [`undo-leaves-noise-in-a-renamed-folder`](../../tests/cases/history/undo-leaves-noise-in-a-renamed-folder.py).
