# A card said `cut off` of a home that was made anew

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** The card destroyed the dead entry and exited 0, and the laptop went on syncing.

**Cause.** The new home has none of the card's secrets, so it only warned its user.

**Fix.** Both know a name that derives from the space's content key. A later entry of the same names or folder puts a word there, and the card then says
`pending`. If the card's own device runs again, the other is a namesake, and it deletes the word.

**Cost.** A card also says `pending` if a replacement of the same names joins before it is used. It has cut its device off all the same.

**Tests.** The case of this name, which failed before the fix.
