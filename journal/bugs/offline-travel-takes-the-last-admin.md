# `travel --offline` took the last admin

**Found by.** The tester of the operator's tools, a model.

**How it showed.** The only admin left with no `--force`. So did a lender that had just been updated. A revocation that was asked for while the
question stood was dropped.

**Cause.** The notes that stand in for the database offline covered only the signpost and the vault. No note was taken for no charge. The checks ran
only before the question.

**Fix.** Notes also cover the last admin and an unfinished revocation, and one says that notes are kept. `travel` and `forget` check requests and
notes again just before they remove a space.

**Cost.** `--offline` needs `--force` between an update and the first sync.

**Tests.** The cases `offline-travel-takes-the-last-admin`, `offline-travel-takes-an-earlier-releases-lender` and
`travel-drops-a-request-made-during-its-question`, which failed before the fix.
