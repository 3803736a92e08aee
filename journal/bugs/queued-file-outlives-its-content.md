# queued-file-outlives-its-content

**Found by.** An admission in the project's own records, shown on the real programs by a developer, a model.

**How it showed.** A laptop lost its network with a manifest queued. A copy of its disk was used, an admin compacted, and the keys
changed. The laptop came back, published the manifest and called it saved. No store had the content.

**Cause.** The copy released the laptop's reservation, or its view let go of chunks that the laptop had reused. In a new epoch the
laptop's next position is the first, which says nothing of a copy. Nothing looked at the content of a fork's side before it counted.

**Fix.** A device that finds another copy's [mark](../copies.md#the-seat) does not count its queue as saved. It first reads what has been
dropped and freed, and saves each file whose content is in doubt again from its folder, as a repack (`logs/resave.rs`). A copy that
is stopping may do that much, and releases no reservation. A file that is in no folder is noted as lost, and a stopping copy leaves it unsaved.

**Cost.** Such a file is uploaded twice. Others can see it without content for some seconds, before it counts as saved.

**What is left.** A queued change that was never called saved can still be published without content, if its file has left the folder. Simulated devices
have no folders, so the excuses `TwinOverwrote` and `TwinUnaware` stay. Refusing them to copies that take the seat failed `clones` 912000162 and 912000243 in just that way.

**Tests.** `tests/cases/folder/queued-file-outlives-its-content.py`, and `crates/sim/tests/sim/seats.rs`.
