# `travel` counted on an admin that no disk could open

- **Found by:** the tester of the operator's tools. Testers are models.
- **How it showed:** the last real admin left with exit 0, after a change of stores or after a `recover` that was
  stopped.
- **Cause:** a destroyed store never said that a share was gone, and the kit admits a device before that has written its
  keys to disk.
- **Fix:** a destroyed store counts as lacking its share, a device that has retired its pickups has left, and an entry
  that the kit let in counts only once it has written.
- **Cost:** the stopped recovery's entry stays listed until it is revoked.
- **Tests:** `travel-counts-on-departed-admin`, `interrupted-recover-leaves-phantom-admin` in `tests/cases`.
