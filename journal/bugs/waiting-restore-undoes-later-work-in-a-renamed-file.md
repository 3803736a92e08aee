# A waiting restore undid later work in a renamed file

**Found by.** The tester of the clients, a model.

**How it showed.** `restore --at` waited behind a download, and then took back a colleague's later rename and edit.

**Cause.** Only the path to be restored was compared with the outset.

**Fix.** Each version that would be superseded is compared too. The outset is taken once, before the mount's save and any retry.

**Cost.** None.

**Test.** [`waiting-restore-undoes-later-work-in-a-renamed-file`](../../tests/cases/restores/waiting-restore-undoes-later-work-in-a-renamed-file.py).
