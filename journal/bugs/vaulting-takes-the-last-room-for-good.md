# Vaulting took the last room for good

**Found by.** A tester, a model.

**How it showed.** `lender on` on stores that were two thirds full exited 0 and filled them. Saves were refused.

**Cause.** The sweep that frees the common copies came only after a whole batch had fitted.

**Fix.** A lone lender deletes the batch that did not fit, and goes on in steps of half of what had. It changes the keys first, so that no late deletion meets a new put.
[With several lenders](vaulting-beside-another-lender-takes-the-last-room.md) the bug is open.

**Cost.** The stores are full for a moment at each try. An upload that needs more than half of the room stays common meanwhile.

**Tests.** `tests/cases/vault/vaulting-takes-the-last-room-for-good.py`.
