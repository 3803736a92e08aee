# A slow copy for a link outlasts its deleted file

**Found by.** A tester, a model.

**How it showed.** On a line of 300 kB/s, 40 MiB were saved at a followed path and deleted at once. A minute later the link still showed its earlier text.

**Cause.** `put_edition` never asks whether its version is still the one to show. It goes on to put the head, and only the next renewal stops the link.

**Fix.** After each part of 8 MiB, a renewal looks at the file. It stops if that is deleted, or if a file of at most 1 MiB has replaced a larger one. The next renewal
deletes the parts. No put is cut short, since it could land after those deletions.

**Cost.** The link keeps its earlier text until the part under way has gone up. A large file that replaces a large one waits its turn, or one that is often saved would never
show. `share` finishes the version that it was asked for.

**Tests.** The case of this name and `slow-link-copy-outlasts-its-replaced-file`. Both failed before the fix.
