# Hidden files outlasted their space

**Found by.** The tester of guards and secrecy, a model.

**How it showed.** An evicted file stayed in `.cranny/staging` for good if a lock or a stop followed within five seconds. `forget` left a
partial download there.

**Cause.** Only a timer, or the space's next opening, cleared that directory.

**Fix.** `evict` and every closing delete what was displaced. Leaving a space and a cut-off clear the directory, and bring back into sight
any file that was written to meanwhile.

**Cost.** None.

**Tests.** `evicted-file-stays-in-the-clear-after-lock` and `forget-leaves-a-hidden-download`.
