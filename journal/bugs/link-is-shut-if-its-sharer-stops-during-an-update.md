# A link was shut if its sharer stopped during an update

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** A laptop lost its connection as it put the head, and the link gave nothing until a keeper ran.

**Cause.** The earlier edition's parts were deleted before the head, so that they could not be taken from a second keeper that had begun the next.

**Fix.** The head goes first. That rare clash is mended instead: a keeper that builds on another's edition asks for its own parts at the end, and the other does
so when it finds the new head.

**Cost.** One get for each part of an update, unless it is a routine one of a following link. If the keeper stops after the head, the earlier parts stay until
one runs; `share` has then not succeeded.

**Tests.** The case of this name, which failed before the fix.
