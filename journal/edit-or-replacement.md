# Telling an edit of a shared file from its replacement

This design has been [replaced by pins](pinned-links.md).

**Problem.** A link must show edits, and never a file that was moved over its own. Once an editor has saved by way of a new
file, the disk no longer says which happened.

**What failed.** Twice the folder took such a file for an edit unless it found a likelier source among the files that had
vanished, by bytes or else by size. A source that was on no list leaked, and a wrong guess ended the link for good.

**Decision.** The burden of proof is turned around, and a wrong answer only holds the link until `share` is run again.

- Proof is a write in place, or content: half of the shorter text is in the longer. Office files are unpacked, and markup does
  not count. A PDF counts only if it was appended to.
- Content cannot clear a fuller draft of the same text, so other files that have just changed or vanished can still raise a doubt.
  They can do nothing else, and only by content.
- The author marks a version without proof, in two spare bits of its mode. Only the author has seen the disk.
- An author that knows of no link does not compare, since that would fetch the old version at every save. It says so in the mark,
  and a keeper compares if there is a link after all.
- The doubt passes to later versions. `share` lifts it with a fact, which names the link and the content. A new version would have
  conflicted with colleagues' edits, and a note in the link's copy would not reach `status` on other devices.
- Neither the mark nor the fact is a new kind of record, so the last release still reads the space.

**What it cannot do.** A script or program that replaces the file with unlike bytes, as when a picture or PDF is exported again,
leaves exactly what a move leaves. Its link waits for `share`. And a file that never synced, and shares half of the shorter text
with the shared one, leaves exactly what an edit leaves.
