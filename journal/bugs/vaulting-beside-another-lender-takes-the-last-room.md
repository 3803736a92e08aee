# Vaulting beside another lender takes the last room

**Found by.** The author of the fix for a lone lender, a model.

**How it showed.** With two lenders and a film larger than the free room, the stores stay full.

**Cause.** What was put of a batch that does not fit is deleted only by a lone lender.

**Fix.** Lenders shared an epoch's places, and nothing says who has put one. If one deleted them while another said that they hold the upload, the next move would delete the last copy.
Now each of several lenders vaults only in an epoch that it has issued, and says so once in a remark. So it can delete its own places there with no further write, for which there may be no room.

A lock in the logs was rejected: a holder that goes offline stops the others. So was a change of keys before the deletion, which needs room.

**Cost.** A lender that has company changes the keys before it vaults, if another admin changed them last. Nothing is given back while one lender runs release 0.3.0, nor what was put before a change of keys in mid-batch.

**Tests.** `tests/cases/vault/vaulting-beside-another-lender-takes-the-last-room.py`.
