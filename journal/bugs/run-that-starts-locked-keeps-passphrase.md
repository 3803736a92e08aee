# run-that-starts-locked-keeps-passphrase

**Found by.** A tester, a model, whose part was revocation, logins and the recovery kit.

**How it showed.** `run` is started with CRANNY_PASSPHRASE while a lock stands. It stays locked, and `lock` exits 0, yet the
passphrase is in its environment.

**Cause.** Only the purge drops the variable. `run` does none when it starts under a latch, and `latch::lock` does none when the
device is locked already.

**Fix.** A `run` that starts under a lock with the variable set replaces itself without it, as `lock` does.

**Cost.** One more start.

**Tests.** The case of this name, which failed before the fix.
