# `store add` calls the store that it has added a copy

**Found by.** The tester of the core under load, a model.

**How it showed.** One `store add` exited 1 with "is one of the space's stores, or a copy of one", three seconds after its store had become a home. The command
that hosted it had just ended, which probably started it over. Two admins who add one store show it every time. Nothing is harmed, unless the user
follows the hint and adds that server twice.

**Cause.** `add` looks the store up once, before the probe. If the store has joined by the time of `require_other`, that finds the new epoch's marker on it.

**Fix.** `add` hears the news and looks the store up again before it believes in a twin.

**Cost.** One more look before that refusal.

**Tests.** The case of this name.
