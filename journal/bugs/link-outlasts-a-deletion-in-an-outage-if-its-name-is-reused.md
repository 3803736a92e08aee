# A link outlasts a deletion in an outage if its name is reused

**Found by.** A tester, a model.

**How it showed.** With `run` on and the stores out, a shared file was deleted, and another written at its path 10 s later. The link went on giving the deleted text.

**Cause.** The deletion was never saved, so the folder compared only the two ends, and took them for an edit.

**Fix.** A file that is made over 5 s after a linked one was missed starts a document of its own, and the linked one is deleted.

**What stays.** The folder keeps that time in memory, so it needs `run` from the deletion until the save. Without that, the disk is the same as after an editor's save, which must not end a link.
So `sync` and `status` say for a day that the file was replaced and its link stands. That includes a link that follows its file, and so shows the new one.

**Tests.** [The case of this name](../../tests/cases/links/link-outlasts-a-deletion-in-an-outage-if-its-name-is-reused.py), and [`link-outlasts-a-deletion-with-no-run-if-its-name-is-reused`](../../tests/cases/links/link-outlasts-a-deletion-with-no-run-if-its-name-is-reused.py).
