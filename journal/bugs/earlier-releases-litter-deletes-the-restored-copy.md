# Litter that 0.3.0 had listed went around the gate

**Found by.** An admission in the project's own records, shown on the real programs by a developer, a model.

**How it showed.** A writer updated between a rescue and its deletion. The store went back, and that deletion took a photo's only copy.

**Cause.** Earlier releases listed blobs by their plain names, which passed for records'.

**Fix.** Before its first sweep, a device compares that list with the names of its kept blobs, and moves those to the blobs' list.

**Cost.** One pass over the uploads, once, if anything is listed.

**Tests.** `tests/cases/upgrade/earlier-releases-litter-deletes-the-restored-copy.py`.
