# Vaulting fills the smallest store, and `done` never comes

**Found by.** A tester, a model.

**How it showed.** One of three stores was two thirds full of small files. `lender on` filled it to its last kilobyte, and no revocation was `done` after that.

**Cause.** A quorum took each blob, so the lender met no shortage. The sweep and the move then wait for room on the full store.

**Fix.** None was tried. The lender could take back its pieces on a store that has refused one, since they are beyond the quorum.

**Cost.** None.

**Tests.** `tests/cases/vaulting-fills-the-smallest-store-and-done-never-comes.py`.
