# `unshare` follows a symbolic link in a shared file's place

**Found by.** The tester of clients and connectors, a model.

**How it showed.** A shared file was replaced by a symbolic link to another draft. `unshare` of its name said `done`, naming that draft, and the link still opened.

**Cause.** The typed path is resolved to its end before it is looked up.

**Fix.** A symbolic link stands for its target only if the space has neither a file nor a link at its own path.

**Cost.** None.

**Tests.** The case of this name.
