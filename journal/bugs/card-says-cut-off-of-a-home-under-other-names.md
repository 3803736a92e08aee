# A card says `cut off` of a new home under other names

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** A laptop starts anew under another device name and in another folder. Its old card says `cut off`, and the laptop syncs on.

**Cause.** A new home knows its predecessor only by the names or by the folder's marker.

**Fix.** Nothing in the new home tells it from another computer of the same person, so the card no longer vouches for either. A device's first entry in a space
leaves the word for every card of its member's earlier entries, except its sponsor's. The card's own device takes it back when it next runs.

**Cost.** If another device of the owner's joins and the card's device never runs again, the card says `pending`, although it has destroyed the keys that it knows.
Release 0.3.0 takes no word back, so a device needs a later one for that. Entries that 0.3.0 made leave no such word.

**Tests.** The case of this name, and `card-waits-for-its-device-after-its-owner-adds-another`. Both failed before the fix. A home that is invited as another member is
[another bug](card-says-cut-off-of-another-members-new-home.md).
