# Ignore rules hid the user's side of a conflict

**Found by.** The tester of folders, a model.

**How it showed.** With rules that list what syncs, the user's text was replaced, with no copy and no word.

**Cause.** The rules were applied to the copy's name.

**Fix.** A conflict copy is placed if its original is not ignored. An edit of it under an ignored name is still never
sent.

**Cost.** None.

**Tests.** The case `allow-list-hides-own-side-of-conflict`.
