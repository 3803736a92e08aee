# `lock` left secrets in memory

**Found by.** The tester of guards and secrecy, a model.

**How it showed.** After a `lock` that failed or whose client hung up, the next exited 0 and `run` kept its titles and passphrase. A `lock`
with `CRANNY_PASSPHRASE` set handed that to the fresh process.

**Cause.** The purge was skipped whenever the device was locked already, and ran inside the client's command. The repeated request carried
the client's variables.

**Fix.** A process remembers whether it has ever held or been sent a secret, and that decides. The purge is armed first and runs when it is
dropped, so no client can cancel it. `lock` sends no variables. A failed lock no longer ends the watch for sleep.

**Cost.** With no passphrase and a home that takes no new file, a fresh process would fetch the keys again. There `lock` drops the keys,
fails and does not purge.

**Tests.** `second-lock-leaves-the-keys-in-memory` and `lock-hands-the-passphrase-to-the-fresh-process`.
