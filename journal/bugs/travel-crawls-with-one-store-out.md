# travel-crawls-with-one-store-out

**Found by.** The tester of the core, a model, while trying to break the fix of `travel-destroys-only-file-list`.

**How it showed.** With one home store silent, `travel` had not ended after 100 s. The release before took 3 s.

**Cause.** That fix checks every record on every home, and so waited for the silent one each time.

**Fix.** The check is left out while a home is out. It could not have found a record lost then.

**Cost.** While a home is out, the check mends no record on the others.

**Tests.** In `tests/cases`: `travel-crawls-with-one-store-out`.
