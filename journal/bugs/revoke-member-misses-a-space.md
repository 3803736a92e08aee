# `revoke --member` left a space out

- **Found by:** the tester of revocation and membership, a model.
- **How it showed:** It said `done` while the member's laptop read on in a second space.
- **Cause:** A person was a set of member ids, which differ from space to space, taken from old rosters or
  from one entry.
- **Fix:** A person is also known by their devices' tags, in every space. An id is widened to its owner across
  all rosters.
- **Cost:** One reading of the logs before the cut-off begins, for 6 s at most. A new kind of target in the
  device file while a request waits.
- **Tests:** `tests/cases/revoke/revoke-member-misses-a-space.py`, `tests/cases/revoke/revoke-member-by-id-one-space.py`.
