# An erased tag hides a mount point

**Found by.** A model, by reasoning about an earlier fix.

**How it showed.** A store's disk failed to mount for the second time, and a thief erased the tag in the refilled folder beneath. `revoke` said `done`, and live keys
read a document once the disk was back.

**Cause.** Every member is told the tag's name, so that each can know the place. Whoever can name an object can delete it.

**Fix.** The admin that finds a place blank puts a second tag, named by its own keys, and asks for that too. It puts one more for each other admin, named by their pair secret, which
no third device knows, not even a stolen admin. That admin asks for it once it has been told of the place.

**Cost.** One more put for each admin in a blank place, and one more get for each of an admin's later looks.

**Left over.** An admin that is made later has no such tag, and nor has any if the finder itself is stolen. [A token](erased-tag-hides-a-mount-point-from-a-later-admin.md) covers those.

**Tests.** The case of this name and `erased-tag-hides-a-mount-point-from-another-admin`, which failed before the fix.
