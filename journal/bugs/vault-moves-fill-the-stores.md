# An emptying or a recall filled the stores for good

**Found by.** A tester, a model.

**How it showed.** On stores that were two thirds full, `done` or `moved` never came, and saves were refused.

**Cause.** Both copied a batch of up to 2 GiB before they deleted any of it.

**Fix.** At the first refusal they delete the old places of what they have copied, and go on with the rest.

**Cost.** The stores are full for a moment in each round. Each round waits S, and the batch's last deletion reads the earlier rounds' blobs once more.

**Tests.** `tests/cases/revoke/emptying-fills-the-stores-and-done-never-comes.py`, `tests/cases/stores/recall-fills-the-stores-and-moved-never-comes.py`.
