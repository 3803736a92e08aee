# exposure-says-a-stolen-lender-could-open-nothing

**Found by.** The tester of the core, a model.

**How it showed.** `exposure` said "lent 0 files, and could open no other" of a lender, and of a borrower whose lender was lost with it. With one store out it
named nothing at all.

**Cause.** Whatever loans were at hand counted as all, and a failed reading of the ledgers ended the whole report.

**Fix.** `lent_to` says whether it has read every ledger. If not, the report gives the known loans as the least, and its JSON's `lent` is null. A former lender
is reported as having had the whole vault.

**Cost.** Once any vault has been closed, no list of loans is called complete again.

**Tests.** The case of this name, `exposure-forgets-loans-once-the-vault-closes` and `lenders-exposure-fails-with-one-store-out`. Each failed before the fix.
