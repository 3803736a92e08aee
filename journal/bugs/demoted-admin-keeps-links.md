# demoted-admin-keeps-links

**Found by.** The README's known issues named it. A model wrote the case.

**How it showed.** A colleague's link went on after an admin's demotion. That admin still had its ticket, which signs what the holders see.

**Cause.** A demotion changed only the key to which later tickets are sealed.

**Fix.** `State::link_stage` takes a link for ending if its ticket is under an earlier warden key while a demoted admin is in that is
not its sharer's. `role` ends those, and says how many.

**Cost.** They must be shared again. A link that was made between two demotions ends at the second, even if that is of its sharer's own device.

**Tests.** The case `demoted-admin-keeps-links`.
