# `run` never made its socket after a start on a full disk

- **Found by:** the tester of stress and machine faults, a model.
- **How it showed:** Every other command then hung in silence.
- **Cause:** It tried once.
- **Fix:** The socket is made anew whenever it is missing. On Linux a second one needs no disk.
- **Cost:** One look at the home each second.
- **Tests:** `tests/cases/folder/run-started-on-full-disk-blocks-all.py`; `crates/cli/tests/cli/relay.rs`.
