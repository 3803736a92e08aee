# A writer that swept a restored store waited for lenders for ever

**Found by.** The simulator, in a build that was not kept. A developer, a model, showed it on the real programs.

**How it showed.** A partial restore brought deleted objects back, and a writer's `check --repair` swept them before any admin looked. That writer then showed a finished revocation as `cut off` for good, although the lender was running.

**Cause.** After a restore a device goes only by lenders' words of a later epoch. An admin begins one itself, but nothing told the admins that another device was waiting.

**Fix.** That device says in a remark which epoch it waits to see followed, and the admins change the keys.

**Cost.** One change of keys for each such sweep. Any device that is still in can now cause one. Admins of release 0.3.0 do not heed the remark.

**Tests.** `tests/cases/vault/writer-that-sweeps-waits-for-lenders-for-ever.py`.
