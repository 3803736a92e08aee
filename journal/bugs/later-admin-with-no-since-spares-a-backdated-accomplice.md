# With no `--since`, `done` spares an accomplice that was dated far back

**Found by.** A tester, a model, that read [the fix for `--since`](later-admin-spares-a-backdated-accomplice.md). It is no regression.

**How it showed.** A stolen admin set its clock back by three weeks, let an accomplice in, and archived that date. The owner recovered with the kit, and ran a plain `revoke`.
It said `done` and named nobody, and the accomplice read the next save.

**Cause.** `spared_unseen` asks for a look only if the revoker came after `--since`. With none, `undecided` asks about the enrolments of the last 14 days, by the dates in the thief's archive.

**Fix.** A missing `--since` counts as 14 days ago there too. [The journal](../what-done-asks.md) has the design.

**Tests.** The case of this name.
