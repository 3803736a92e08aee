# `pair` was refused after `travel --offline` and a revocation

**Found by.** The tester of revocation, a model.

**How it showed.** The documented way back said "that device was revoked" every time.

**Cause.** A device took a new tag only if it still had a revoked space, and `travel` leaves none.

**Fix.** A device that has no space is welcome under its old tag, since its owner has compared the words. The tie is
not ended while that invite is open.

**Cost.** None.

**Tests.** The case `pair-refused-after-offline-travel`.
