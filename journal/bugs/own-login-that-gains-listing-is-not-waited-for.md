# own-login-that-gains-listing-is-not-waited-for

**Found by.** The tester of admitted faults, a model.

**How it showed.** A laptop's own login gained the right to list. Days later `done` did not wait for it.

**Cause.** Only its device can try a login, and it did so once.

**Fix.** Findings are dated, and a device tries its logins again after an hour.

**Cost.** One trial an hour for each own login.

**Still open.** A login that gains the power after its device's last trial is still missed.

**Tests.** The case of this name, which failed before the fix.
