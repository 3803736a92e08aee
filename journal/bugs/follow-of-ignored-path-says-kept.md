# follow-of-ignored-path-says-kept

**Found by.** The tester of the client on a reporter's laptop, a model.

**How it showed.** `follow` of an ignored path said that it was kept on this device, and fetched nothing.

**Cause.** Only `get` checked the ignore rules.

**Fix.** `follow` refuses such a path with the same error, and changes nothing.

**Cost.** None.

**Tests.** In `tests/cases`: `follow-of-ignored-path-says-kept`.
