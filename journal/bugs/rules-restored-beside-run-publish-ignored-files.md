# Rules that were restored beside `run` published ignored files

**Found by.** The project's own journal; the tester of known bugs, a model, wrote the case.

**How it showed.** `cp -r` brought a backup's `.crannyignore` some seconds before its marker. What a later rule had kept back went to everyone.

**Cause.** Until the marker comes, such a copy is exactly an edit.

**Fix.** The index keeps digests of replaced rule files. One that returns, and would send a file that was never synced, stops the folder until it is
saved again.

**Cost.** A user who takes out her last rule, in order to publish what it covered, saves the rules twice. No time or inode tells that from the copy.
With a mount, whose files no survey sees, every such return asks.

**Tests.** The case of this name.
