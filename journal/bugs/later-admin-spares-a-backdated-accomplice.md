# `done` spared an accomplice that a stolen admin had dated back

**Found by.** A model that argued that no fix was possible. [A second one](../second-reading-of-proofs.md) saw that a true answer was.

**How it showed.** A stolen admin set its clock back, let an accomplice in, and archived that date. The owner recovered with the kit, and ran `revoke --since` with the true time.
It said `done`, and the accomplice read on.

**Cause.** A device that came after the theft has only the archive's word for when another was let in. `--since` took that for its own sight.

**Fix.** If the revoker came after `--since` and the lost device was ever an admin, each device that this one let in and that stays gets a notice. `done` waits until each is revoked, or
the user runs `devices --checked`. `revoke` does all else first, and then exits 75. Waiving each with `--without` would also have waived its erased saves.

**Cost.** One look at the list after such a revocation. An older revoker asks nothing, nor does `--since now`, which keeps every device by the user's word.
The doubt is the revoker's alone, so other devices show `done` meanwhile.

**Tests.** The case `later-admin-spares-a-backdated-accomplice`, and `a_later_admin_asks_about_an_accomplice_that_a_stolen_admin_has_dated_back`.
