# An erased tag hides a mount point

**Found by.** A model, by reasoning about an earlier fix.

**How it showed.** A store's disk failed to mount for the second time, and a thief erased the tag in the refilled folder beneath. `revoke` said `done`, and live keys
read a document once the disk was back.

**Cause.** Every member is told the tag's name, so that each can know the place. Whoever can name an object can delete it.

**Fix.** The admin that finds a place blank puts a second tag, named by its own keys, and asks for that too.

**Cost.** One more put in a blank place, and one more get for each of that admin's later looks.

**Still open.** Another admin knows only the told tag, until the first has looked and told of a new suspicion. A name sealed to each admin would keep it from a stolen
writer, but not from a stolen admin. That was not built.

**Tests.** The case of this name, which failed before the fix. `erased-tag-hides-a-mount-point-from-another-admin` is expected to fail.
