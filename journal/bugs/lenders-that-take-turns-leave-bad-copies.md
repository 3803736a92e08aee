# Lenders that take turns leave bad copies

**Found by.** A tester, a model, killing two lenders in turn while they vaulted. Open.

**How it shows.** Once the vaulting has ended, `check` exits 1 and counts bad copies, although no store has lost anything. The pieces of the unfinished try keep their room.
The files are whole, and `check --repair` ends the alarm by completing those pieces.

**Cause.** Since [each lender vaults in its own epochs](vaulting-beside-another-lender-takes-the-last-room.md), the second one's unfinished try is a newer place than the first one's whole copy.
The first skips each blob that it has put before, so it never replaces that place. `check` judges by the newest place that has the blob.

**What might fix it.** A lender could put a blob again if another has announced a newer place for it. The earlier places would then go as surplus. That has not been tried.

**Tests.** The case `lenders-that-take-turns-leave-bad-copies`, which is expected to fail. It passes on the programs from before that change.
