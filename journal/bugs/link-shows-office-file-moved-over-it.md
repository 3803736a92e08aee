# A link showed a private word-processor file that was moved over the shared one

**Found by.** The tester of the daily client, a model.

**How it showed.** A synced private `.docx` was moved over a shared one and saved by an editor before the next sync. The link
gave the private text.

**Cause.** `is_more_like` lets any share of common runs decide. An edit changes all of the compressed text, so only the
styles are in common, and the smaller file has the larger share of those.

**Fix.** None yet.

**Tests.** The case of this name, which is expected to fail.
