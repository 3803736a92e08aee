# restore-hides-a-revocation-from-the-other-admin

**Found by.** The tester of the operator's tools, a model, by drawing backups and restores among other commands.

**How it showed.** One admin revoked a laptop, and the stores went back to a backup. The other admin, who had slept, changed a role. From then on the first
saved nothing and showed `cut off`. The second said `SAFE` and passed `check --repair`, and the laptop's stock client fetched each new file. With `run` on
both the laptop got nothing, but the fork did not end either. Any two changes of keys do the same, on one store or three, and so does the release of format 2.

**Cause.** Only the first admin sees the fork, and it puts nothing at all. `read_saved` in logs/pull.rs fails unless `mend_logs` has put the end of its log back, and
logs/grants.rs refuses every put in a contested epoch. So it never gets to the reset. By reading only: its letters would then lie beyond those that the
backup lacks, since `resume_outbox` in admin/mail.rs goes back by one.

**Fix.** None yet.

**Tests.** The case of this name.
