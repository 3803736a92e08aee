# A thief hid an invite, and answered it after `done`

**Found by.** The tester of known limits, a model.

**How it showed.** A stolen admin erased an invite's record before another admin had read it. `done` did not wait, and the thief got the
joiner's folder.

**Cause.** The only trace of an invite lay in its maker's log, all of which the thief can name.

**Fix.** An admin also puts a counterfoil for each other admin, under a name from a one-way chain. It wraps the chain's start to that admin
as soon as both are admins, and forgets each link as it uses it. The admin that finishes a job follows the chain, and publishes the invites
that the log lacks. Counting invites in tallies would have passed the case, but the thief can name a tally too. Beginning the chain with the
first invite fails as well, since its start is then erased with the record.

**Cost.** One small object that stays, for each invite and other admin, and about 1.3 kB of log for each pair of admins. It does not cover a
maker that is no admin, whose invites are for its owner alone. Nor does it cover a finisher that had not read the chain's start, such as one
that the kit let in later, or a thief who has a backup from before the invite or the store's log.

**Tests.** The case of this name.
