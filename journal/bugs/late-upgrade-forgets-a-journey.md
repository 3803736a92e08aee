# late-upgrade-forgets-a-journey

**Found by.** The tester of the operator's tools, a model.

**How it showed.** A colleague travelled while the admin ran the second release. The admin was upgraded, and one store
of two then went back to a backup. After `sync` and `check --repair`, a backup of the traveller's home fetched a file
that was saved later still.

**Cause.** The second release files a `Fact::Pickup` with a lease of zero under `later_tickets`, and drops the lease.
`Roster::add_pickup` in state/roster.rs fills `retired` only as a manifest is applied, and nothing applies those again
after an upgrade. So `sweep_retired_pickups` skips the share, and `mend_shares` in entry/parity.rs mends its pickup.

**Fix.** It is open.

**Tests.** In `tests/cases`: `late-upgrade-forgets-a-journey`, which is expected to fail.
