# `--without` ignored a gap in the lost device's own log

**Found by.** A developer, a model, while writing a case.

**How it showed.** `revoke ana` waited for Ana's erased saves, and said to run `revoke ana --without ana`. That gave the same answer, so `done` never came.

**Cause.** The name of a revoked device stood only for its invites.

**Fix.** It also stands for the device's own saves, once `done` waits for those.

**Cost.** None.

**Tests.** The case `kit-lacks-saves-behind-a-gap-for-good`.
