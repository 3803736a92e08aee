# `pair` let in a release that cannot read the space

**Found by.** The tester of the operator's tools, a model.

**How it showed.** A laptop with 0.2.0 became an admin of a space of format 3, and failed at every `sync`.

**Cause.** Only an invite's code had the version byte that stops an earlier program.

**Fix.** A pairing code has it too, if any of the device's spaces needs it.

**Cost.** A later offer, and a code that 0.2.0 shows, still let it in: its hello and letters are those of 0.3.0. The space opens once it is
updated.

**Tests.** The case of this name.
