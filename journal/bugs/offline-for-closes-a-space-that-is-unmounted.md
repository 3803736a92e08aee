# `--offline-for` closed a space that was no longer mounted

**Found by.** The tester of other testers' leads, a model.

**How it showed.** Offline, `ls` beside `run` exited 75.

**Cause.** The limit outlived the mount.

**Fix.** It counts only while the space is to be shown.

**Cost.** None.

**Tests.** [`offline-for-closes-a-space-that-is-unmounted`](../../tests/cases/stores/offline-for-closes-a-space-that-is-unmounted.py).
