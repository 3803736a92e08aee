# A proxy that refuses PROPFIND gives a false `done`

**How it showed.** Behind an office's proxy, `store check` erased the finding that a WebDAV login lists. `done` then came with nothing asked.

**Cause.** Any 403 counted as the store's refusal.

**Fix.** A refusal must have the `Server` of the store's other answers, and no proxy's mark. `store check` asks before it drops such a finding. [What a trial believes](../what-a-trial-believes.md) has the options.

**Test.** [The case of this name](../../tests/cases/revoke/proxy-that-refuses-propfind-gives-a-false-done.py).
