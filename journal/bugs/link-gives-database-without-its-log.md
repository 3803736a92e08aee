# A link gave a database without its log

**Found by.** The tester of the daily client, a model.

**How it showed.** `share` exited 0 for a database that was saved with a log. `open` gave the main file, which lacked a saved
row.

**Cause.** A link follows one document, and nothing asks whether that has a partner.

**Fix.** None yet.

**Tests.** The case of this name, which is expected to fail.
