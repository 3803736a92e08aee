# lost-old-version-is-not-reported

**Found by.** A model that listed what the project's own records admit.

**How it showed.** The stores lost a version that was past the history period. `check` stopped listing it, and said only that some copies were bad.

**Cause.** Such a version looks the same as garbage that a compaction of full stores deleted, and could not yet record.

**Fix.** `check` says how many there are, until a compaction drops them. It names both causes.

**Cost.** One more pass over the catalogue in a `check` that has met such a version.

**Tests.** In `tests/cases`: `lost-old-version-is-not-reported`.
