# `sync` after `recover` waits for a home that is out

**Found by.** CI: the set-up of two cases about a second recovery began to fail. They were first loosened to let that pass, which hid a regression. That is undone.

**How it showed.** After a recovery with one home of three out, every `sync` on the new device exited 75, with its files saved.

**Cause.** A fix had `sync` stay until the epochs below the kit's are closed, since no pickup moves before that. A closing takes every home.

**Fix.** `sync` still tries, and leaves that closing for later once a home has proved to be out.

**Cost.** None.

**Tests.** The case of this name, and those two set-ups.
