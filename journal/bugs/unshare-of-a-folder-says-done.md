# `unshare` of a folder says `done`

**Found by.** The tester of the clients and connectors, a model.

**How it showed.** `unshare` was given a folder that held a shared file. It said `done`, and the link still opened. A folder that has never been empty is refused.

**Cause.** A folder that has synced while empty has an entry. commands/unshare.rs takes any entry for a file, and finds no link to that one.

**Fix.** Only a file's entry counts, so every folder is refused alike.

**Cost.** None.

**Tests.** The case of this name.
