# A waiting joiner or an unused invite held up a cut-off

**Found by.** The tester of news and membership, a model.

**How it showed.** `sync` never carried out a remembered `revoke` while a joiner waited for new keys, or while the one store of an old
invite was out. The latter also stopped every join, and `sync` saved new files under the old keys.

**Cause.** A pass ended at its first error, and the cut-off came late in it. One invite's failure ended the look at all. Only a stated
request held saves.

**Fix.** Cut-offs run beside the rest of a pass from its start, and only their own failure ends them. A joiner's error is reported last. An
invite whose homes are not the space's gets a bounded time, and keeps its failure to itself. Nothing is saved while this device has a
request that it has not stated.

**Cost.** While such a store is silent, each look for joiners takes five seconds or more.

**Tests.** `waiting-joiner-stops-a-remembered-cut-off` and `unused-invite-makes-one-store-block-the-admin`.
