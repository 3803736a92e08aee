# `travel` believed deletions that deleted nothing

**Found by.** A tester of the core and the operator's tools, a model.

**How it showed.** MinIO went on serving the shares. `travel` and `passphrase` exited 0, and a backup read later saves.

**Cause.** A share that was served again was deleted once more, with no further look.

**Fix.** It is asked for again after S, and counts as left if it is served.

**Cost.** S more in that case.

**Tests.** The case of this name, which failed before the fix.
