# A save by LibreOffice in a mount deleted a colleague's edit

**Found by.** A tester, a model.

**How it showed.** Ben had a document open, Ana saved an edit, and Ben saved. Her edit was only in the history, and every `status` said `SAFE`.

**Cause.** LibreOffice reads the path before each save. The mount took that for having seen the new version.

**Fix.** A process's reading counts for nothing while it has another version of that file open for writing.

**After a restart.** A second tester showed that [a mount which had closed meanwhile](../../tests/cases/mount/libreoffice-save-after-a-mount-reopens-deletes-a-colleagues-edit.py) knew of no open file. Where a process is on record with another version, `/proc` now tells whether it still has that open in a mount that is gone.

**Not chosen.** Adding LibreOffice to the programs that are known by name would leave every other editor that does the same.

**Cost.** An editor that reloads a file before it closes the old one makes a needless conflict copy.

**Tests.** [`libreoffice-save-in-a-mount-deletes-a-colleagues-edit`](../../tests/cases/mount/libreoffice-save-in-a-mount-deletes-a-colleagues-edit.py).
