# A mount deleted a colleague's unseen version

**Found by.** A tester, a model.

**How it showed.** A script removed a file that had never been read, or whose document a colleague had replaced, and wrote it anew after a save. Or a user who had read an earlier version ran `mv f old; rm old` with a save in between. Her version was then only in the history.

**Cause.** The mount guessed that those removals were meant, and forgot them. With no save in between it kept her version.

**Fix.** That guess is gone. Every removal of an unseen version is remembered until a file comes to its path, and the version then comes back as a conflict copy. One that was given another name by a user who had read an earlier one comes back when it is removed.

**A wrong guess.** At first that held for a file that only went along with its folder. A second tester [renamed a folder and deleted it](../../tests/cases/mount/folder-that-was-renamed-in-a-mount-cannot-be-deleted.py), and it came back.

**What stays.** A plain `rm f` that nothing follows deletes what the mount shows, as it does in a folder. Holding it for an answer would stop every removal of a file that its user has not opened.

**Cost.** A file that was removed unread, on purpose, comes back once when its name is used again. Each such removal keeps a row in the spool. Removing 5,000 unread files took 4.3 s of processor time where it took 1.3 s, in one run of a development build on a busy machine.

**Tests.** [`mount-deletes-a-colleagues-unseen-version`](../../tests/cases/mount/mount-deletes-a-colleagues-unseen-version.py), and [`large-folder-replaced-in-a-mount-deletes-unseen-versions`](../../tests/cases/mount/large-folder-replaced-in-a-mount-deletes-unseen-versions.py).
