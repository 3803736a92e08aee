# A count's raise hid a restore

**Found by.** An admission in the project's own records, shown on the real programs by a developer, a model.

**How it showed.** A home went back between the read and the put of a raise. It never got three records again, and no warning came.

**Cause.** The put replaced the only evidence.

**Fix.** Two names take turns, and each look reads both. The lender's guard, a put that is read back, would have added S to each `sync`.

**Cost.** One more get in each look, from a store's second raise on.

**Tests.** `tests/cases/history/restore-between-a-counts-read-and-put-stays-hidden.py`.
