# Lifting a rule stopped the folder

**Found by.** The tester of the folder, a model.

**How it showed.** A user took out the rule that she had added last. Nothing more was saved or fetched.

**Cause.** Rules that return to an earlier text may be from a backup, and any doubt about rules paused the folder.

**Fix.** If such a file has only lost rules, its last text stays in force, and `status` lists it until it is saved again.

**Cost.** Each look surveys the whole folder meanwhile. She still saves the rules twice.

**Tests.** The case of this name.
