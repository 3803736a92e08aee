# `open` went around the proxy of `run`

**Found by.** The tester of stores, a model.

**How it showed.** Beside a service that goes through Tor, `open` reached a stranger's store directly.

**Cause.** It needs no home, and read only its own variables.

**Fix.** With no proxy of its own, it asks a running program for that one's, and starts again with them.

**Cost.** `open` fails beside a `run` that is frozen or of another release.

**Tests.** The case of this name.
