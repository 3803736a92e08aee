# An old entry kept a member from revoking her own laptop

- **Found by:** the tester of revocation and membership, a model.
- **How it showed:** `revoke` announced the live entry, revoked nothing and exited 1.
- **Cause:** All entries of the tag went to the engine at once, which refused them all for the one that was
  another person's.
- **Fix:** Entries are judged one by one. One that is out already stands in nobody's way. A live one that is
  refused keeps `done` from being said, and the rest still go.
- **Cost:** None.
- **Tests:** `tests/cases/revoke/dead-entry-blocks-own-revoke.py`.
