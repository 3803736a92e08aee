# Sharing a lookalike lets a deleted file's link go on

**Found by.** The tester of the last fixes to links, a model. It is new with [proof of descent](../edit-or-replacement.md).

**How it showed.** A shared letter was deleted, and another from the same form was written and shared. `share` gave the first one's link,
which then opened the second. Once such a file has synced, `unshare` of the old path also says that there is no such file.

**Cause.** `find_heir` lets the new file continue the old document in doubt, and `share` lifts any doubt.

**Fix.** None yet. Removing `find_heir` would end both, and make a save and a rename in one sync end a link again.

**Tests.** The case of this name.
