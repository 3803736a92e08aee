# Sharing a lookalike lets a deleted file's link go on

**Found by.** The tester of the last fixes to links, a model. It is new with [proof of descent](../edit-or-replacement.md).

**How it showed.** A shared letter was deleted, and another from the same form was written and shared. `share` gave the first one's link,
which then opened the second. Once such a file has synced, `unshare` of the old path also says that there is no such file.

**Cause.** `find_heir` lets the new file continue the old document in doubt, and `share` lifts any doubt.

**Fix.** A link in doubt keeps the path at which it last followed its file. Only `share` of that path lifts the doubt. Under any other,
the file becomes a document of its own and gets a new link. `status` and `unshare` know the link by the old path, and `unshare` of
a path with no file ends the links that once had it. Removing `find_heir` would have made a save and a rename in one sync end a link again.

**Cost.** To keep a link after such a save and rename, its user gives the file its old name for one `share`.

**Tests.** The case of this name, `unshare-misses-the-path-that-was-shared`, and the two `saving-and-renaming-*`.
