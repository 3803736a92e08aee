# The Revoking dialog froze in an outage

**Found by.** The tester of the local page, a model.

**How it showed.** After 30 s of outage it stayed at Pending and said "This goes on by itself", even once the request was done or refused.
"Held up" stayed under Done.

**Cause.** The service ended the call as it does for a command, and the dialog kept its last words.

**Fix.** The page asks with `is_patient`. A failure clears the stages, and a new stage clears what held up the last.

**Cost.** None.

**Tests.** `crates/page/tests/lost.test.js`: the two with a long outage.
