# A cut-off misses a moved pickup

**Found by.** The simulator, whose checker was then taught to excuse it.

**How it showed.** A device moved its pickup. The record of that was erased by a thief, overwritten by a copy, or lost by two stores while the third was out.
After `cut off`, and after `done`, the device's disk still opened and showed its titles. One false `cut off` of a build that was not kept had this shape.

**Cause.** Only the log named the new pickup.

**Fix.** [Waymarks](../waymarks.md). The checker no longer excuses a pickup by its hidden announcement.

**Cost.** A move takes S longer, and two more puts on each home for each admin and sibling. A cut-off makes four more gets for each pickup, beside the others.

**Tests.** The case of this name, the first three scripts of `erasures.rs`, and `a_cut_off_finds_the_pickup_of_an_image_whose_twin_overwrote_its_announcement`.
