# A waiting restore of a version replaced later work

**Found by.** The tester of the clients, a model.

**How it showed.** `restore --version` waited behind a download, and then replaced a colleague's later edit.

**Cause.** It chose its base after the wait.

**Fix.** It has an outset as `restore --at` does, and fails if the file has changed since.

**Cost.** One more reading of the news.

**Test.** [`waiting-restore-of-a-version-replaces-later-work`](../../tests/cases/history/waiting-restore-of-a-version-replaces-later-work.py).
