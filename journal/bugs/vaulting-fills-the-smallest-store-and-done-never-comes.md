# Vaulting fills the smallest store, and `done` never comes

**Found by.** A tester, a model.

**How it showed.** One of three stores was two thirds full of small files. `lender on` filled it to its last kilobyte, and no revocation was `done` after that.

**Cause.** A quorum took each blob, so the lender met no shortage. The sweep and the move then wait for room on the full store.

**Fix.** The lender notes each store that refuses a piece for want of room. It takes back that store's piece of each blob that still has its common copy, if all other pieces are there, and asks for the sweep at once. It puts those pieces again after the sweep.

**Cost.** Until the sweep such a blob has two copies in the vault, or five shards, beside its common ones. Each piece is downloaded once more, and the one that was taken back is uploaded twice.

**Tests.** `tests/cases/vault/vaulting-fills-the-smallest-store-and-done-never-comes.py`.
