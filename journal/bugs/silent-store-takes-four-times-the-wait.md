# Silent stores took 42 s to give up on, not 10 s

- **Found by:** the tester who played a newsroom, a model.
- **How it showed:** With stores that accept connections and answer nothing, every command waited four times
  as long as documented.
- **Cause:** Patience began after the first failure, and bounded no attempt.
- **Fix:** Each store's client counts how long it has answered nothing. A command with no `--timeout` ends
  once most homes have been silent for 10 s. A limit on the attempt would have ended slow links and long syncs
  too.
- **Cost:** A link whose first answer takes over 10 s needs `--timeout`.
- **Tests:** `tests/cases/stores/silent-store-takes-four-times-the-wait.py`; `crates/store/src/silence.rs`.
