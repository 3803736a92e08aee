# A link showed a moved file whose name was used again

**Found by.** The tester of the daily client, a model.

**How it showed.** A synced private file was moved over a shared one and saved by an editor, and a new file took its old name
before the next sync. The link gave the private text.

**Cause.** `part_replaced` compares only with files that have vanished, and that path seems merely edited.

**Fix.** None yet.

**Tests.** The case of this name, which is expected to fail.
