# A lender's `check` called copies bad that were on their way

**Found by.** A tester of the fixes, a model.

**How it showed.** Beside a vaulting, `check` exited 1 on stores that had lost nothing.

**Cause.** The vault's check looked again only for blobs with no piece at all, and counted places that were only announced.

**Fix.** A missing piece counts only at the third look, S apart, and only if the blob is vaulted by then.

**Cost.** A check that finds something amiss in a vault takes 2S longer.

**Tests.** `tests/cases/vault/lenders-check-calls-copies-on-their-way-bad.py`.
