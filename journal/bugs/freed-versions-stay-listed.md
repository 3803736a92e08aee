# A stolen admin frees versions and erases the record

**Found by.** The simulator, against a thief. It is a stated limit, and no code was changed for this note.

**How it shows.** The versions stay listed for the history period, and cannot be read.

**Cause.** With the record erased before anyone has read it, the stores are in exactly the state that a vandal leaves by deleting those blobs, which any
live keys can do. No device can tell the two apart, and neither delayed frees nor a second signature stop a plain delete.

**What is already done.** A read that finds the content gone says so and remembers it, `check` reports it, and a device that holds the bytes puts
them back. Past the history period the version is unlisted.

**Why no more.** Unlisting sooner would hide a loss that a backup or a sleeping device can still repair, and devices would list
different histories by what each had tried to read.

**Tests.** The checkers count it under `may_hide_its_drop` and `SignedInRole`. It has no scripted test of its own.
