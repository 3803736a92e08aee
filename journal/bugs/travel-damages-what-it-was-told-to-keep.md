# `travel` broke an ignored Git repository

- **Found by:** the tester of the clients. Testers are models.
- **How it showed:** the files were listed as left, but `refs` was gone.
- **Cause:** it removed every empty folder, wherever it lay.
- **Fix:** a tree that holds any file is left whole, and no other disk is entered. Elsewhere only the folders of removed
  files go.
- **Cost:** Some empty folders stay.
- **Tests:** `travel-damages-what-it-was-told-to-keep` in `tests/cases`.
