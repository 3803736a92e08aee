# move-beside-an-emptying-calls-files-lost

**Found by.** The testers of the core and of moves, each, a model.

**How it showed.** While a vault was being emptied, a move called 14 whole files lost.

**Cause.** An emptying announces its common copies before it makes them. The move found none, and did not ask whether a vault had a place for the blob.

**Fix.** A move notes no loss of a blob that a live vault may hold. The emptying reports its own.

**Cost.** None.

**Tests.** `tests/cases/folder/move-beside-an-emptying-calls-files-lost.py`.
