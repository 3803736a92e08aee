# changelogs-step-for-serve-loses-a-drives-file

**Found by.** The tester of the operator's tools, a model.

**How it showed.** `store check FOLDER --staleness 0s`, as the changelog advised for `cranny serve`, also zeroed the bound of a drive. The next move took a new film for lost, and deleted it.

**Cause.** The one option went to every store, and no command set one store's bound.

**Fix.** URLs beside the folder choose the stores. With none, the command refuses to lower the bound of a store for content only, or of a store that may be stale beside one that says it is not. Leaving those out in silence would have ignored a typed option. A move also deletes no blob that it has not found.

**Cost.** None.

**Tests.** `tests/cases/stores/changelogs-step-for-serve-loses-a-drives-file.py`.
