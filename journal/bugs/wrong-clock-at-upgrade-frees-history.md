# wrong-clock-at-upgrade-frees-history

**Found by.** The tester of the operator's tools, a model.

**How it showed.** The first run after the upgrade saw a date 60 days ahead, and freed versions that were seconds old.

**Cause.** A converted database had no calendar, and the first reading was taken on trust.

**Fix.** The time between the database's last own date and the first reading counts as time switched off, which needs a
witness.

**Cost.** A lone device may keep old versions for one period longer after an upgrade.

**Tests.** In `tests/cases`: `wrong-clock-at-upgrade-frees-history`. Also
`a_first_reading_proves_no_time_since_the_records_before_it`.
