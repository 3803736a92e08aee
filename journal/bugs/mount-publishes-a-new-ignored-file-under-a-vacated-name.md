# A mount published a new ignored file under a vacated name

**Found by.** A tester, a model.

**How it showed.** In an outage the user renamed or deleted three files, ignored their names, and later wrote secrets there. Colleagues got those.

**Cause.** A document of the space is saved whatever the rules say, and a path counted as one until its removal was saved.

**Fix.** A file that comes over 5 s after the removal is ruled on as a new one, also after a restart. If it stays back, only the move or the deletion is saved.

**Cost.** One more kind of row in the spool.

**Test.** [`mount-publishes-a-new-ignored-file-under-a-vacated-name`](../../tests/cases/mount/mount-publishes-a-new-ignored-file-under-a-vacated-name.py).
