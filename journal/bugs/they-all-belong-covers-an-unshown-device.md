# "They all belong" covered a device that was never shown

**Found by.** The tester of the clients, a model, as a lead. It was then reproduced on the real program.

**How it showed.** A notice that came while the request was on its way was dismissed too.

**Cause.** The request named no devices.

**Fix.** It carries the notices that were shown, and covers no other.

**Cost.** None.

**Test.** "saying that they all belong covers no device that comes while that is on its way" in [`shown.test.js`](../../crates/page/tests/shown.test.js).
