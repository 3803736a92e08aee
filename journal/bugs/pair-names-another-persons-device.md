# `pair` named another person's device

**Found by.** A tester, a model, playing a newsroom's operator.

**How it showed.** With the admin off, one person read that the pairing waited to let a colleague's phone in.

**Cause.** It named the last joiner of the space, or any join that the device had waiting.

**Fix.** `pair` names only its own caller and its own joins. The progress of `sync` names only joiners that the device has invited.

**Tests.** The case of this name, which failed before the fix.
