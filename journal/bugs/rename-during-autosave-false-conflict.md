# A rename during autosaves left a conflict copy of an old draft

**Found by.** The tester of load, a model.

**How it showed.** One person edited and another only renamed, and drafts that the first had replaced stayed as copies.

**Cause.** Their merges crossed. The two newest shared versions had different bytes, so no side could be called
unchanged.

**Fix.** A side counts as edited only if it has an edit that the other has not seen, which needs no single base.

**Cost.** None.

**Tests.** The case `rename-during-autosave-false-conflict`.
