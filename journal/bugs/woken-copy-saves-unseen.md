# woken-copy-saves-unseen

**Found by.** The tester of the core under load, a model.

**How it showed.** A laptop sleeps, or has no network, with `cranny run` going and some work unsaved. A copy of its disk
is used, and the keys change. When the laptop wakes it saves at once, and says `SAFE`. The two copies wrote far more than
S + 3 s apart, and no put was under way, so the limit in `docs/security.md` does not cover this.

- Its manifest repeats a sequence number that the closing holds, so readers pass it over until the laptop has read the
  archive and carried it. If the lid is closed first, nobody sees the file. A revocation before then deletes its blob,
  whose reservation the copy had released. The file is then listed, and no store has it.
- It reuses chunks that its copy's view had let compaction free, or a spare reservation that was freed. The file is called
  saved, and no other device can fetch it.
- In some runs both copies then stop. In others neither does.

**Cause.** `look_for_twin` in `crates/engine/src/logs/twins.rs` reads only the next position in the newest epoch. After a
change of keys that is position 0, which says nothing of what a copy wrote in the closed epochs. `settle` and
`catch_up_once` count once for each run, so `save_tied` and `flush` write in a new epoch before this device has read its own
log in the old one, or compared its head with the closing's.

**Fix.** It is open.

**Tests.** In `tests/cases`: `woken-copy-saves-unseen` and `woken-copy-builds-on-freed-content`, which are expected to fail.
