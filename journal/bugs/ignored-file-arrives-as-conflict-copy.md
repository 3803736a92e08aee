# An ignored file arrived as a conflict copy

**Found by.** An earlier tester, a model.

**How it showed.** A device that ignored `sources.txt` fetched `sources.conflict-426eb49e.txt`.

**Cause.** Only the copy's own name was matched.

**Fix.** A conflict name is kept back with its original, by name, so that a copy that is already there is not published
once the space has settled the conflict.

**Cost.** None.

**Tests.** The case `ignored-file-arrives-as-conflict-copy`.
