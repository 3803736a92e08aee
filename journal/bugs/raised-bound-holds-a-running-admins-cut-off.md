# `revoke` does not say that a raised bound holds it, and `run` waits that out

**Found by.** A model, reading the recorded limits.

**How it showed.** A stolen admin had raised the staleness bound. `revoke` said only that it waited for the keys to go. After the user had set the bound back, a running
admin went on waiting until it was restarted.

**Cause.** Each wait was fixed when it began.

**Fix.** `revoke` and `status` say that this device raised the bound, from what to what, and give the command. When the bound falls by over 10 s, every duty and
cut-off begins its step again. [The user must still say so](raised-staleness-cannot-be-lowered.md).

**Cost.** None.

**Tests.** The case of this name, and `bounds_that_it_raised_hold_nothing_up_once_the_user_has_restated_them`, which no longer restarts the admin.
