# order-leaves-a-leaver-in-the-office-unsaid

**Found by.** A model, as a tester of organisations.

**How it showed.** An order for a second operator said `done` with nothing left out, and he went on giving orders. A space that was attached to another organisation was not counted either.

**Cause.** A report counted the office, and any attached space, as one that orders reach.

**Fix.** A report counts only attachments to its own organisation. `org revoke` looks for the target in the office, and fails with the next step while he is there.

**Cost.** None.

**Tests.** The case of this name.
