# A save that halted after a removal deleted unseen work

**Found by.** The tester of the clients, a model, as a lead. It was then reproduced on the real program.

**How it showed.** A file was removed, and written again 2 s later. The colleague's unseen version was gone.

**Cause.** The removal was saved after 0.7 s, though a file counts as rewritten for 5 s.

**Fix.** The removal of an unseen version, or its move to a backup's name, rests for those 5 s.

**Cost.** Such a removal reaches others 4.3 s later. `sync` still saves it at once, as a deletion.

**Test.** [`halting-save-in-a-mount-deletes-unseen-work`](../../tests/cases/mount/halting-save-in-a-mount-deletes-unseen-work.py).
