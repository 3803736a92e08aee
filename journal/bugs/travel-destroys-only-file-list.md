# travel-destroys-only-file-list

**Found by.** The tester of the operator's tools, a model.

**How it showed.** With a spoiled archive page or commit, `travel --force` on the only device succeeded, and the kit
then found nothing.

**Cause.** `travel` verified content and its own open log, and not the records that lead to them.

**Fix.** It runs the repair over every log, the commit, the grants and the archive, and refuses while one has no good
copy.

**Cost.** `travel` reads those records once.

**Tests.** In `tests/cases`: `travel-destroys-only-file-list`.
