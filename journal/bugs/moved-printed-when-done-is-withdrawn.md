# `moved` was printed when `done` was withdrawn

- **Found by:** the tester of lenders, links and compaction, a model.
- **How it showed:** A store came back empty during a recall. `revoke --until moved` printed `moved`, with all 8
  blobs still under the laptop's names.
- **Cause:** The command waited only while a revocation was done and not moved.
- **Fix:** It waits until each of its targets is moved, and otherwise says what that waits for.
- **Cost:** The command returns later when `done` is withdrawn meanwhile.
- **Tests:** `tests/cases/revoke/moved-printed-when-done-is-withdrawn.py`.
