# Deleting an unrelated file ended a link

**Found by.** The tester of the daily client, a model.

**How it showed.** A shared `.docx` was edited and another file was deleted before the next sync. The link then said that its
file was deleted, for good.

**Cause.** `is_more_like` took the edit for the deleted file, with no evidence of a move: the smaller office file has the
larger share of common styles. Files with nothing in common go by size alone. The last release follows the edit.

**Fix.** None yet.

**Tests.** The case of this name, which is expected to fail.
