# A forgotten write stayed unseen after its home was back

**Found by.** The tester of known issues, a model.

**How it showed.** A restored computer wrote past a rename that only one home had, which was out. A reader never saw the rename, though that home came back.

**Cause.** A reader passed each position once. Only the author and a closing read beneath a claim.

**Fix.** Each reader notes the claims that it reads, and reads beneath them once every home answers.

**Cost.** A get on each home for each claim.

**Tests.** `forgotten-write-stays-unseen-after-its-home-is-back`.
