# A file that was saved and then renamed left colleagues' folders

**Found by.** A tester, a model.

**How it showed.** An editor saved a film by moving a new file over it, and its user renamed it before the upload began. Colleagues had it under neither name until the upload ended, and it then had no history.

**Cause.** A moved file was known only by its recorded inode, or its size, time and name. So the old name's deletion waited for nothing.

**Fix.** A look that finds an editor's file at a recorded path remembers its inode, by which the document follows a rename. Where no look came in between, a deletion waits for the new files that were found with it, and that have its name, or its folder and extension.

**A wrong guess.** At first every such new file held the deletion. An existing test showed that `take.flac` then held up more than `take.wav`. A new file whose name tells what it replaces now holds nothing else.

A second tester then showed that [a deleted file's link stayed open](../../tests/cases/links/deletion-and-its-link-wait-for-an-unrelated-upload.py) meanwhile. A deletion that ends a link now waits for no such file.

**What stays.** With no look in between, or with a restart, the history starts anew, since a link must not follow a guess. A file that then changes both its folder and its name is waited for by nothing.

**Cost.** A deletion may wait for an unrelated upload of its folder and extension that was found at the same time.

**Tests.** [`edit-and-rename-deletes-the-file-before-its-upload`](../../tests/cases/folder/edit-and-rename-deletes-the-file-before-its-upload.py), and `a_file_that_an_editor_saves_and_its_user_renames_never_leaves_a_colleagues_folder` in `crates/folder`.
