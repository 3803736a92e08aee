# A link showed a fuller draft that had grown

**Found by.** The tester of recent fixes to folders and links, which is a model.

**How it showed.** A private draft that held all of a shared report was moved over it, and saved by an editor at twice its length.
The link gave it, with no warning.

**Cause.** In the engine's `links/likeness.rs`, a rival counts as the source only if it makes up half of the new file, while the shared version
need only be its beginning. It came with [the fix that asks for proof](link-shows-office-file-moved-over-it.md). A save that keeps less than a quarter of
the draft's private part is shown too, as it was before.

**Fix.** A rival counts if the two share half of the shorter one.

**Cost.** A short file that changed in the same sync, and is quoted in the shared one, can hold the link. A save that keeps under a
quarter of the private part still passes.

**Tests.** The case of this name, which failed before the fix.
