# A swept store that was removed unmounted holds `done` (open)

**Found by.** A tester, a model, as a lead. The model that fixed [a removal onto a mount point](store-remove-moves-everything-onto-a-mount-point.md) reproduced it.

**How it showed.** A store is removed while it shows an empty mount point. Its disk comes back, and `sync` sweeps it. A later `revoke` still waits for its contents
"to come back", and names `store restored`.

**Cause.** Not traced. The suspicion that the store is empty outlasts the sweep.

**Attempt.** None, for lack of time.

**Tests.** [An open case](../../tests/cases/swept-store-that-was-removed-unmounted-holds-done.py).
