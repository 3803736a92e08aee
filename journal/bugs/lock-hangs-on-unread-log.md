# `lock` left a process with keys in its memory

- **Found by:** the testers of stress and of everyday use. Testers are models.
- **How it showed:** it hung while nobody read `run`'s output, and spared a waiting `pair` that did `run`'s work.
- **Cause:** the process was replaced by the thread that prints, and only if it was `run` itself.
- **Fix:** a task of its own replaces `run`, or ends whichever other command holds the home. Signals are enforced the
  same way.
- **Cost:** that command exits 75.
- **Tests:** `lock-hangs-on-unread-log`, `lock-keeps-memory-of-an-earlier-command`,
  `lock-hangs-beside-stopping-run` in `tests/cases`.
