# A link misjudges a file by its likeness

**Found by.** The README's known issues named it. A model wrote the cases.

**How it showed.** A private draft that held the shared text was moved over it and saved by an editor. The link gave it, if the draft had never synced, or
if the save cut most of its private part. The other way round, a link said that its file was deleted after a heavy edit that came with a rename.

**Cause.** After an editor's save [only content can tell](../edit-or-replacement.md) where a file came from. The first two leave what an edit that adds some lines
leaves, and the third what a deletion and a new file leave.

**Fix.** None. Holding every link after an editor's save, or after every deletion beside a new file, would end ordinary use.

**Tests.** Open cases: `link-shows-like-file-moved-over-it`, `link-shows-much-cut-draft-moved-over-it` and `heavy-edit-with-a-rename-ends-link`.
