# `recover` takes a minute to give up on a silent store

**Found by.** The tester of the operator's tools, a model.

**How it showed.** The store took connections and never answered. `recover` exited 75 after 41 s, or after 61 s if the kit's file had a signpost. The manual says 10 s.

**Cause.** `silent_home` in context/waiting.rs watches only the stores of spaces that the device is in, and a new one has none. `choose` in commands/recover.rs
waits out one more request before that, with no progress shown, to learn whether it should fall back to an earlier signpost.

**Fix.** None yet.

**Tests.** The case of this name.
