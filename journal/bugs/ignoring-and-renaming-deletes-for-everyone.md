# Ignoring and renaming deleted for everyone

**Found by.** The tester of clients, a model.

**How it showed.** A new rule in a folder, and a rename of that folder before the next sync, deleted the ignored recordings.

**Cause.** The rule covered only the new paths, so the old ones looked deleted.

**Fix.** When rules change, vanished files are looked for under the new rules, and their deletion is held. Nothing shows whether the rule or the move
came first.

**Cost.** One question, and one more walk, in that case.

**Tests.** The case of this name.
