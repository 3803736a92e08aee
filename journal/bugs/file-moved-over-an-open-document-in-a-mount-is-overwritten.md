# A file that was moved over an open document in a mount was overwritten

**Found by.** A tester, a model.

**How it showed.** The user moved a colleague's rewrite over a document that an editor held. The editor's next save replaced it, with no conflict copy.

**Cause.** A rename replaced the target's record of who had seen what by the source's.

**Fix.** Running programs that knew the replaced file stay in the record.

**Test.** [`file-moved-over-an-open-document-in-a-mount-is-overwritten`](../../tests/cases/mount/file-moved-over-an-open-document-in-a-mount-is-overwritten.py).
