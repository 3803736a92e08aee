# fleet-forgets-unsaved-work

**Found by.** A model, as a tester of organisations.

**How it showed.** A sync of one folder cleared another space's `UNSAVED` and `FAILING` in `cranny fleet`.

**Cause.** A report judged only the spaces that its command had open.

**Fix.** While some space is not open, a report keeps both warnings and their dates.

**Cost.** A warning lasts until a command opens every space.

**Tests.** The case of this name.
