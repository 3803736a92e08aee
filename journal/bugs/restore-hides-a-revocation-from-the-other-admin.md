# restore-hides-a-revocation-from-the-other-admin

**Found by.** The tester of the operator's tools, a model, by drawing backups and restores among other commands.

**How it showed.** One admin revoked a laptop, and the stores went back to a backup. The other admin, who had slept, changed a role. From then on the first
saved nothing and showed `cut off`. The second said `SAFE` and passed `check --repair`, and the laptop's stock client fetched each new file. With `run` on
both the laptop got nothing, but the fork did not end either. Any two changes of keys do the same, on one store or three, and so does the release of format 2.

**Cause.** Only the first admin sees the fork, and it put nothing at all. Before any ballot it reads its own log back, and that failed unless it could put
the lost entries again. No put goes in a contested epoch, so it never got to the reset. Its letters would also have lain beyond a gap, since
`resume_outbox` in admin/mail.rs went back by one only.

**Fix.** `put_entry_again`, which every such caller passes, puts nothing in a contested epoch and does not fail: what the reset's closing lacks is
carried. Leaving and `check --repair` still fail there, since they promise that the entries are in the stores. Skipping the put in `mend_log` alone
was tried first, and the audit then failed in the same way. An admin that starts puts blanks where the stores have lost its letters.

**Cost.** A read and a put for each lost letter. Until the admin that revoked has synced, nobody else can know of the revocation.

**Tests.** The case of this name, and `an_admin_leaves_no_gap_where_the_stores_have_lost_its_letters` in the simulator.
