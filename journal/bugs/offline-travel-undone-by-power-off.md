# Documents came back after `travel --offline` and a power cut

- **Found by:** the tester of disks and processes under stress. Testers are models.
- **How it showed:** all ten files were on the disk again.
- **Cause:** only the checked path flushed, and it did so before the last removals.
- **Fix:** every path ends in one step that flushes after the folder has gone.
- **Cost:** a second flush of the disk.
- **Tests:** `offline-travel-undone-by-power-off` in `tests/cases`.
