# A mount published an ignored upload if its name was reused

**Found by.** The tester of the clients, a model.

**How it showed.** A file was moved to an ignored folder during its upload, and another took its name. Colleagues could restore the first.

**Cause.** An upload kept only the last thing that had happened to its file.

**Fix.** It keeps the move, the removal and the replacement apart. Only a move to `NAME~` is overlooked.
A removed file goes on only if it and the upload before it were both replaced, so that a program which never stops rewriting is still saved.

**Cost.** A file that is removed and rewritten during its upload is sent again.

**Test.** [`mount-publishes-an-ignored-upload-if-its-name-is-reused`](../../tests/cases/mount/mount-publishes-an-ignored-upload-if-its-name-is-reused.py).
