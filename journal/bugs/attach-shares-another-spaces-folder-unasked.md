# `attach` shares another space's folder unasked

**Found by.** The tester of the clients and connectors, a model.

**How it showed.** A private space's folder came to lie at a shared space's path. Syncing stopped, and `status` named no next step. `attach` in a
terminal asked nothing, and gave the private files to everyone in the shared space.

**Cause.** `confirm_adoption` takes the files for shared already if the path is the space's. It does not read the marker, which names another owner.

**Fix.** None, and none was tried.

**Tests.** The open case of this name.
