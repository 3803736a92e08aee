# `attach` shares another space's folder unasked

**Found by.** The tester of the clients and connectors, a model.

**How it showed.** A private space's folder came to lie at a shared space's path. Syncing stopped, and `status` named no next step. `attach` in a
terminal asked nothing, and gave the private files to everyone in the shared space.

**Cause.** `confirm_adoption` took the files for shared already if the path was the space's. It did not read the marker, which names another owner.

**Fix.** It asks unless the folder is both at the space's path and marked as that space's. So it also asks of a folder with no marker,
such as another drive at the same mount point.

**Cost.** One more question after a backup that left out `.cranny`. A script then needs `--yes`.

**Tests.** The case of this name, and `attach-shares-an-unmarked-folder-unasked`.
