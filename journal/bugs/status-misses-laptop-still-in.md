# `status` read no news

- **Found by:** the tester who played a newsroom, a model.
- **How it showed:** Without `run`, it never warned that the lost laptop was still in another space.
- **Cause:** It opened each space and reported the list of devices on its disk.
- **Fix:** All spaces read their news, for a bounded time, before any is reported.
- **Cost:** Without `run`, `status` reads every space's logs: up to 8 s more.
- **Tests:** `tests/cases/commands/status-misses-laptop-still-in.py`.
