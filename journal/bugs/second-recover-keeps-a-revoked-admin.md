# A second `recover --yes` kept a revoked admin

**Found by.** A tester, a model, reading the [change that caused it](scripted-recover-cannot-be-answered-by-a-retry.md). No release has the bug.

**How it showed.** The store went back to before an admin's revocation. A script recovered, and ended the pause with `--yes`. A colleague's device then told
of the revocation. Nothing paused, and the revoked admin's stock client fetched a new file.

**Cause.** The retry recorded each other admin as one that the user wants in, which silences every later witness. A first `--yes` only skips the question.

**Fix.** The retry drops the recovery's own questions, and records nothing.

**Cost.** None.

**Tests.** The case `second-recover-keeps-a-revoked-admin`.
