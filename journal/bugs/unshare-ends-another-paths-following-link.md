# `unshare` ends another path's following link

**Found by.** The tester of stores, a model.

**How it showed.** A file was moved away from a followed path. `unshare` of either path ended the links of both.

**Cause.** Requests went by document, and a following link keeps the one that it began with.

**Fix.** A following link is meant only by its path. Where one that is not meant has the same document, requests name single links.

**Cost.** Such a request, made in an outage, does not cover a link that this device has yet to hear of.

**Tests.** The case of this name, which failed before the fix.
