# A WebDAV login that listed a parent passed for narrow

**Found by.** A review of the known limits, by a model.

**How it showed.** The space's folder could not be listed, so `done` came at once. The folder above it named every object.

**Cause.** Only the one folder was tried.

**Fix.** Each folder above is asked to any depth. An answer counts if it names an object, or is too long to tell.

**Cost.** One request for each level, where the folder itself is refused.

**Tests.** The case of this name, which failed before the fix.
