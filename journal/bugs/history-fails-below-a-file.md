# `history` fails below a file

**Found by.** The tester of the clients and connectors, a model.

**How it showed.** A folder was deleted, and a file took its name. `history` and `restore` of a file that had been in it failed with "Not a directory".

**Cause.** device/paths.rs `resolve` lets the end of a path be missing, but not lie below a file.

**Fix.** A path below a file counts as missing.

**Cost.** None.

**Tests.** The case of this name.
