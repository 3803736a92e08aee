# A limited link publishes a deleted file

**Found by.** A tester, a model.

**How it showed.** Under `limit --up 200kB`, 24 MiB were saved at a followed path and deleted at once. The link kept its earlier text for 83 s, and then showed the deleted file for a second. A later save is held up in the same way.

**Cause.** `put_edition` never asks whether its version is still the one to show. That took as long as the line did, until links' copies began to heed the limit.

**Fix.** A [wait for the limit](link-copy-ignores-the-limit-and-the-pause.md) ends when the file is deleted.

**Test.** The case of this name, which failed before the fix.
