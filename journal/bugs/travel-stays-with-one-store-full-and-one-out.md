# `travel` left files and keys with one store full and one out

**Found by.** The tester of the last fixes, a model.

**How it showed.** One of three homes was full, and one was silent. `travel --force` exited 75 and removed nothing. Before
157b9e22 it left, with a warning.

**Cause.** `announce_departure` passes over a failed put only if its error says "full". `put_quorum` gives the error that came
last, which is that of the store that is out. `depart` asks for the flag with `--force` too.

**Fix.** A flag that the stores do not take, for any reason, holds nobody back. Whether the keys can be destroyed is judged apart.

**Cost.** Two devices that leave at once while no quorum takes a put can still count on each other.

**Tests.** The case of this name, which failed before the fix.
