# Small files that were once vaulted were never bundled

**Found by.** A tester, a model.

**How it showed.** After `lender off`, a `done` took 559 puts for 520 small saves. It now takes 39.

**Cause.** Bundling passed over each upload of which a lender had ever spoken.

**Fix.** It passes over only those that a vault may still hold.

**Cost.** None.

**Tests.** `tests/cases/vault/once-vaulted-small-files-are-never-bundled.py`.
