# Forms took contradictions, and lost a link

**Found by.** The tester of the local page, a model.

**How it showed.** An invite could be both for one's own device and for a member's. Two invites could not be told apart. 41 Cyrillic letters
were too long for a name. Dismissing Share left a link whose address was never shown.

**Cause.** Only the command's parser refused the pair. The id was not shown. The limit was in bytes. Dismissing hung up.

**Fix.** The service refuses the pair. The invite shows its id. A name has 64 characters, within the 256 bytes that a sponsor accepts. Share
goes on, and its dialog comes back.

**Cost.** None.

**Tests.** `crates/page/tests/shown.test.js`: those on an invite, a long name and a dismissed dialog.
