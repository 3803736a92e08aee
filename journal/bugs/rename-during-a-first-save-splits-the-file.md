# A rename during a first save split the file

**Found by.** The project's own [journal](rename-after-a-touch-splits-the-file.md).

**How it showed.** On a slow store, a new file was renamed while it was being saved. It became a deletion and a second document, so an early edit by a colleague kept the old name.

**Cause.** Only the new names of recorded files waited for a save that was under way.

**Fix.** So does the new name of a file of up to 1 MiB, in a save of up to 256 files. A larger file's waited already.

**Cost.** The new name is saved after the first save has ended. A file that is renamed in the middle of a larger import still becomes a new document, since knowing each would take memory.

**Tests.** The case of this name.
