# A mapped write on an overlay was not saved

**Found by.** The project's own journal; the tester of known bugs, a model, wrote the case.

**How it showed.** `sync` said `in-sync` on an overlay over tmpfs.

**Cause.** An overlay does not say what its upper layer is.

**Fix.** A probe file is mapped, flushed and written again. If that leaves no stamp, files are read as on tmpfs. Distrusting every overlay would have
slowed each container.

**Cost.** One flush for each process on an overlay.

**Tests.** The case of this name.
