# Older rules among many rule files published ignored files

**Found by.** A tester, a model.

**How it showed.** With 257 rule files, one that was copied back from a backup counted at once, and a colleague got the ignored file.

**Cause.** Each change remembered every rule file and kept the last 256, so unchanged ones pushed out the changed one.

**Fix.** Only those that changed are remembered: all of the last change, and 256 from before.

**Cost.** None.

**Tests.** [`older-rules-among-many-rule-files-publish-ignored-files`](../../tests/cases/ignore-rules/older-rules-among-many-rule-files-publish-ignored-files.py).
