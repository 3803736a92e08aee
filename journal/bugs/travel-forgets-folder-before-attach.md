# travel-forgets-folder-before-attach

**Found by.** The tester of the client on a reporter's laptop, a model.

**How it showed.** After `attach NEW --from OLD` on a copy, `travel` exited 0 and left every document in OLD.

**Cause.** Nothing remembered OLD.

**Fix.** A folder that a space moves out of is a leftover if it still has its marker. `travel` lists all that it holds,
and unsaved work there needs `--force`.

**Cost.** `travel` exits 1 until OLD is emptied, or kept with `cranny forget`.

**Tests.** In `tests/cases`: `travel-forgets-folder-before-attach`.
