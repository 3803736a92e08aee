# kit-picks-older-signpost

**Found by.** The tester of the operator's tools, a model.

**How it showed.** With signposts from two admins, `recover` used the older one.

**Cause.** It took the highest number, which counts one admin's rotations in one format.

**Fix.** The last in the file names the admin. If an earlier one of that admin's has a higher number it is tried first,
and the last is used if that fails.

**Cost.** Signposts of different admins must be kept in order, as the manual says.

**Tests.** In `tests/cases`: `kit-picks-older-signpost`, `kit-picks-signpost-from-before-upgrade`.
