# A lender's late put stays in the vault

**Found by.** A model, by reading [the fix for common names](late-put-stays-after-done.md).

**How it showed.** A lender repairs a vaulted blob, and the network holds that put. A device that had borrowed the blob is revoked, and the recall deletes its place. The put then lands, and the thief can fetch it for good.

**Cause.** The looks for late puts asked only for common names.

**Fix.** With each look for every name, a lender also asks for the places of recalled loans, of stores that were left, and of an emptying (vault/latecomers.rs). One that shows
marks the store as restored for that vault, which withdraws `done` there and has the usual sweep made.

Asking only for places of the epoch that was emptied would be cheaper, and wrong: a repair puts into the epoch in which the blob was vaulted, which may have been emptied long before.
Running the sweep itself at each look was rejected, since it deletes unasked, and a removed store may be read-only.

**Cost.** One get for each such place at each of those looks, about five in the year after a revocation. After a find the lender reads all that the vault has on that store.

**Test.** `a_lenders_put_that_lands_after_the_recall_is_deleted` in `crates/sim/tests/sim/races/lending/restores.rs`.
