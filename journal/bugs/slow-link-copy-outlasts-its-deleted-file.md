# A slow copy for a link outlasts its deleted file

**Found by.** A tester, a model.

**How it showed.** On a line of 300 kB/s, 40 MiB were saved at a followed path and deleted at once. A minute later the link still showed its earlier text.

**Cause.** `put_edition` never asks whether its version is still the one to show. It goes on to put the head, and only the next renewal stops the link.

**Open.** No fix was tried. A copy could be given up between parts once its file is deleted. A newer save should not restart it for ever.

**Test.** The open case of this name.
