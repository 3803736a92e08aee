# `unshare` follows a symbolic link in a shared file's place

**Found by.** The tester of clients and connectors, a model.

**How it showed.** A shared file was replaced by a symbolic link to another draft. `unshare` of its name said `done`, naming that draft, and the link still opened.

**Cause.** The typed path is resolved to its end before it is looked up.

**Fix.** A symbolic link also stands for the file or the link that the space has at its own path.

**Cost.** None.

**Tests.** The case of this name.
