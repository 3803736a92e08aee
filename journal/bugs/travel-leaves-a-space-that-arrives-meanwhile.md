# `travel` left a space that arrived meanwhile

**Found by.** The tester of the operator's tools, a model.

**How it showed.** `run` took up a paired device's offer during `travel`, which exited 0.

**Cause.** The spaces were listed once.

**Fix.** No offer is taken up during a journey. If a space has come all the same, `travel` lists it and fails.

**Cost.** None.

**Tests.** The case of this name.
