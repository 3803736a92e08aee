# `open` had no way past a `run` of 0.3.0

**Found by.** A tester, a model, by reading.

**How it showed.** It refused, and offered only to stop that.

**Cause.** `open` asks a running program for its proxy. 0.3.0 has no request that tells, and keeps other processes from its environment.

**Fix.** Going direct could show the user's address, so it still refuses. It now says why, and goes ahead with a proxy of its own or `no_proxy='*'`.

**Cost.** One variable, until the service is restarted.

**Tests.** The case of this name, which failed before the fix.
