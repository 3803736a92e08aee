# A flaky spell slows the next revocation, however much later

**Found by.** The tester of the core under load, a model, with drawn faults on a sole store.

**How it showed.** The store refused every third request for 12 s. A minute after it was well again, `done` took 68 and 73 s, against 5 s with no
spell. Nothing may be pending after 30 s with the stores up. With one such store of three it took 6 s, in one run.

**Cause.** This is what [an earlier fix](old-outage-delays-news.md) left. Refusals between answers count as a rate limit, so `hold_epoch_of` raises the epoch's slow
flag. Nothing lowers it, and the drain of that epoch waits out the long lease although no device has needed it since.

**Fix.** None yet. A flag that lapses unless it is renewed would end it.

**Tests.** The case of this name.
