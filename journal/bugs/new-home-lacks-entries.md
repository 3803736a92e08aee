# A change of stores left a new home store without the first log entries

- **Found by:** a model, from a test of `store destroyed` that failed about one time in five.
- **How it showed:** `check`, run right after the command, reported 3 to 10 missing copies.
- **Cause:** a device writes past a home that has not yet said where its log ends, and notes the copies
  that it owes. `sync` and `run` make them, and the `store` commands did not.
- **Fix:** they make those copies before they end.
- **Cost:** a few requests.
- **Tests:** `done_waits_for_a_dead_store_until_it_is_declared_destroyed` in `crates/cli/tests/cli/stores.rs`.
