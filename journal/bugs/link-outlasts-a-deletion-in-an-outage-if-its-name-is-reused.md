# A link outlasts a deletion in an outage if its name is reused

**Found by.** A tester, a model.

**How it showed.** With `run` on and the stores out, a shared file was deleted, and another written at its path 10 s later. The link went on giving the deleted text.

**Cause.** Not traced. It looks as if the folder compares only the two ends, and takes them for an edit.

**Open.** No fix was tried. A mount stops the link.

**Test.** The open case of this name.
