# seaweed-loses-saved-files-unwarned

**Found by.** The tester of stores, a model.

**How it showed.** A power failure of a SeaweedFS server lost a saved file, and `store check` had named no flaw.

**Cause.** It acknowledges puts before its disk has them, and only nginx was known to.

**Fix.** It is recognised by its name, and so are the rclone remotes that may wrap such a store. The loss itself stays: no request shows whether a server has flushed.

**Cost.** None.

**Tests.** `tests/cases/folder/seaweed-loses-saved-files-unwarned.py`.
