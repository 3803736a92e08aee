# `lock` hung beside a `run` that had been told to stop

- **Found by:** the tester of the core, a model.
- **How it showed:** a restarted service stayed for a waiting `pair`. `lock` never ended, and the memory that held
  the keys stayed.
- **Cause:** the process no longer listened for the request to start afresh.
- **Fix:** it listens while it stays, and ends when asked.
- **Cost:** none.
- **Tests:** the case of this name.
