# A gateway that refuses deletions passes for the store

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** A gateway answers gets with a bare 404 and all else with 405. `sync` says that the device's keys are gone, and `open` that the link has ended.

**Cause.** `confirm_absence` takes any answer to its trial deletion but 200 and 404 for the store's.

**Fix.** Only 204, 401, 403 and 429 count as the store's. After any other answer, it has to serve again one of the last four small objects that it has served. A proxy that only reads does so.

**Cost.** Behind such a proxy, on a store that does not mark its 404, an absent object takes one more request. An ended link there looks like an outage, since nothing at all is served.

**Tests.** The case of this name, which failed before the fix, and `proxy-that-only-reads-passes-for-the-store`.
