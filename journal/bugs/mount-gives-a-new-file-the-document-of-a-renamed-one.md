# In a mount, a renamed file left its document to the file that took its name

**Found by.** The tester of clients and connectors, a model.

**How it showed.** `unshare` said `done` while the link opened, and a colleague's edit was merged into the wrong file.

**Cause.** A move counted only if its old path had no file.

**Fix.** The document follows its file, unless the new name is an editor's backup. The newcomer is saved with that move, or after it.

**Cost.** Of files that swap names, one that is also edited before the save begins a new document.

**Tests.** [`mount-gives-a-new-file-the-document-of-a-renamed-one`](../../tests/cases/mount/mount-gives-a-new-file-the-document-of-a-renamed-one.py).
