# `unshare` misses what a symbolic link shared

**Found by.** The second tester of recent fixes to folders and links, a model.

**How it showed.** A synced file was replaced by a symbolic link. `share` of that path gave a link to the target. `unshare` of the same path said `done`,
and the link still opened.

**Cause.** The space keeps its entry under a symbolic link. `locate` in commands/unshare.rs then takes the path for that entry alone, while `share` takes it
for the target. It came with [the fix for the opposite case](unshare-follows-a-symbolic-link.md).

**Fix.** `unshare` ends the links of both. It refuses if the target is in another space.

**Cost.** A user who meant one of the two has to share the other again.

**Tests.** The case of this name.
