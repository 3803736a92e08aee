# `join` said that a request on an expired invite stands

**Found by.** A model.

**How it showed.** `join` exited 75 with "The request stands", and the inviter never answered.

**Cause.** The inviter's clock decides, so the joiner refuses an invite only an hour after its end.

**Fix.** Within that hour, `join` says that the invite has expired by this device's clock.

**Cost.** None.

**Tests.** The case of this name, which failed before the fix.
