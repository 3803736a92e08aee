# repair-hides-a-lost-earlier-version

**Found by.** The tester of the operator's tools, a model.

**How it showed.** `check --repair` exited 75 and named nothing, although an earlier version was gone for good.

**Cause.** It took a path for mended once its present version was saved again.

**Fix.** It goes by versions, with the same code as `store restored`.

**Cost.** None.

**Tests.** `tests/cases/restores/repair-hides-a-lost-earlier-version.py`.
