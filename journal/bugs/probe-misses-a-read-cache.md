# probe-misses-a-read-cache

**Found by.** The tester of the connectors, a model.

**How it showed.** nginx with `open_file_cache` served deleted objects for 300 s, and the probe saw a staleness of 0 s.

**Cause.** The probe changed its samples before it had ever read them, so no cache held an old answer.

**Fix.** Each sample is read three times before its change, also before it exists.

**Cost.** Three more gets for each change of a sample.

**Tests.** In `tests/cases`: `probe-misses-a-read-cache`.
