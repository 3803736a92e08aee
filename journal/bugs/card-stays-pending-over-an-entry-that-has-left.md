# A card miscounted entries that had left

**Found by.** The tester of cards, a model.

**How it showed.** It stayed `pending` over its own old entry, whose credential was cancelled. It also counted an admin that had gone travelling.

**Cause.** Each entry was reached by its own last sheet, and a sheet listed every admin of the epoch.

**Fix.** Stores are described by the space's latest sheet, and an entry that has left needs no answer. That word now covers only the entry that said it: it had covered earlier, abandoned ones too.
A sheet leaves out admins without keys.

**Cost.** None.

**Tests.** The cases `card-stays-pending-over-an-entry-that-has-left` and `card-leaves-its-request-for-an-admin-that-has-left`.
