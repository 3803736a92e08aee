# A slow clock that was right again after a reboot freed young versions

- **Found by:** the tester of the core, a model.
- **How it showed:** an admin saved three versions with its clock 60 days behind, and rebooted. After one save
  by a colleague, `compact` deleted two of them, seconds old.
- **Cause:** the 60 days passed for time switched off, and the colleague's date was taken to bear that out. That
  date shows that the clock is right now, and nothing of the clock that dated the versions.
- **Fix:** no other device's date counts for time switched off. Asking for one on each side of the gap was
  rejected: a clock that stands still while the machine is off agrees with the last one that it saw.
- **Cost:** an admin that was off for weeks frees old versions later, by up to one history period of being on.
- **Tests:** the case of this name. Two tests in `crates/engine/src/state/calendar.rs` and one in
  `crates/sim/tests/sim/garbage.rs` asserted the old rule, and now assert this one. In race 29 the admin stays on.
