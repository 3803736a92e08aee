# A silent device was "last seen just now"

**Found by.** The tester of the local page, a model.

**How it showed.** A recovery said that of a device that had been silent for 20 days, in the question on whether to revoke it.

**Cause.** The time was when this device first read its latest manifest.

**Fix.** The manifest's own date is kept too. Where the two differ both are shown, since a thief can choose the first.

**Cost.** One small local row is written with each manifest that is read.

**Tests.** `crates/page/tests/keys.test.js`: "a recovery says how long another admin has been silent".
