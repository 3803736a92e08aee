# travel-spares-other-spaces-in-leftover

**Found by.** The tester of the client on a reporter's laptop, a model.

**How it showed.** Another home joined a space in a folder that `travel` had left. The first home's next `travel`
removed that home's synced files and its marker.

**Cause.** A leftover was known only by its path, so any marker and tally there passed for its own.

**Fix.** A leftover records the hash of its marker. With another marker there, `travel` touches nothing and exits 1.

**Cost.** None.

**Tests.** In `tests/cases`: `travel-spares-other-spaces-in-leftover`.
