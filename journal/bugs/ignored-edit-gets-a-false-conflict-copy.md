# An edit that was ignored for a while became a conflict

**Found by.** The project's own journal; the tester of known bugs, a model, wrote the case.

**How it showed.** The old text took the name, and the edit became its conflict copy.

**Cause.** The shelved record was given back only to equal bytes.

**Fix.** An edited file gets it back too, if the space still shows that version.

**Cost.** None.

**Tests.** The case of this name.
