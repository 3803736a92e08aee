# no-signpost-after-upgrade

**Found by.** The tester of the operator's tools, a model.

**How it showed.** The first change of credential after an upgrade or a promotion printed no signpost, and the kit
stopped working.

**Cause.** What the kit rests on was first noted after that change.

**Fix.** It is noted when the space first opens, in any role and format.

**Cost.** A device that is made an admin may ask for a signpost that another has shown.

**Tests.** In `tests/cases`: `no-signpost-after-upgrade`.
