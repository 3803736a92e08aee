# `serve` went on taking a removed token

**Found by.** The tester of guards and secrecy, a model.

**How it showed.** A token stayed good after its line was removed, if the shell had exported it. A put that had begun before the removal
landed at any later time.

**Cause.** `CRANNY_STORE_TOKEN` was added to the file's tokens. A token was checked only before the body.

**Fix.** The variable counts only if no token and no file is given. The token is checked again after the body.

**Cost.** A server that relied on both must have that token in its file.

**Tests.** `serve-keeps-a-removed-token-from-its-shell` and `serve-finishes-a-put-of-a-removed-token`.
