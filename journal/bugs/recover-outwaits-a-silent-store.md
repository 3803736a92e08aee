# `recover` takes a minute to give up on a silent store

**Found by.** The tester of the operator's tools, a model.

**How it showed.** The store took connections and never answered. `recover` exited 75 after 41 s, or after 61 s if the kit's file had a signpost. The manual says 10 s.

**Cause.** `silent_home` in context/waiting.rs watches only the stores of spaces that the device is in, and a new one has none. `choose` in commands/recover.rs
waits out one more request before that, with no progress shown, to learn whether it should fall back to an earlier signpost.

**Fix.** Each use of a kit gives up once all of its homes have been silent for 10 s, or the one for want of which an attempt has failed. So with two of three
homes silent it takes one request's 20 s. The majority that other commands go by could end a recovery that would succeed, since the space may have left those stores.

With one of two homes silent it still gave up only after 61 s, since three steps each waited a request out. The first now says if the silent store is one that
the newest epoch cannot do without, and the command gives up after 21 s. A kit with two homes pays one more walk along its grants for that.

**What is left.** With one of three silent it succeeds after 78 s. Each look for something absent waits for that store again, 15 s after its last failure. That is how
the kit notices a wiped store, so no shorter wait was tried.

**Tests.** The case of this name, and `recover-is-slow-beside-one-silent-home`. `recovery-succeeds-slowly-beside-a-silent-home` is open.
