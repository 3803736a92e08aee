# A large link holds up `unshare` and following links

**Found by.** The tester of stores, a model.

**How it showed.** While 100 MiB were copied for one link, `unshare` of another was not even saved, and following links stood still.

**Cause.** One lock covered all links for the whole of each copy, and one duty did all the copying.

**Fix.** Each link has its own turn (`links/turns.rs`). Renewals of over 1 MiB have a duty of their own. `unshare` does not wait for another link's copy, and a `share` whose own link is unshared meanwhile fails.

**Cost.** Up to eight renewals can run at once, where four did. A large renewal still waits for those that began before it.

**Tests.** The case of this name, which failed before the fix.
