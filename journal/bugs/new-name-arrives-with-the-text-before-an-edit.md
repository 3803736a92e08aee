# A new name arrived with the text from before an edit

**Found by.** The check `rename-during-autosave-false-conflict`, which failed in about 1 of 40 runs on a busy machine.

**How it showed.** One person edited and another only renamed. One of the editor's own drafts stayed as a conflict copy.

**Cause.** If the rename arrived while an edit was being saved, no merge was due yet. So the new name was fetched at once, with the text
from before that edit, and lay beside the old name. The editor's next save could go into that file, and was then a true conflict.

**Fix.** A new file waits while the disk has an unsaved edit of that very text, of the same document, under another name. The merge
then holds it, and the file moves in one step.

**Cost.** Such a rename shows only once the edit is saved. While there are unsaved changes, each new file's history is read before it is fetched.

**Tests.** The case of this name, and `a_new_name_waits_for_the_edit_that_is_being_saved_under_the_old_one`.
