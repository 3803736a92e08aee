# link-keeps-the-version-before-a-redaction

**Found by.** The tester of cards and links, a model.

**How it showed.** A reporter shared a draft, took a name out, shared it again and sent the link. With only the link, its holder derived the names of the other
set of parts, and read the draft.

**Cause.** Editions alternate between two sets of names under one key, and nothing deleted the other set, or the end of a longer edition.

**Fix.** `put_edition`, which every edition passes, deletes all other parts between its own parts and its head. An update's `share` waits out the staleness
before it prints. A keeper that has not seen every store take those deletions looks for leftovers, and puts a new edition if it finds any. That clears the links
of 0.3.0, and a store that was out. Deleting after the head was the first idea, but a second keeper that has seen the head may already be filling the other set.
A key for each edition would need no deletions, but released programs could not open such links.

**Cost.** 255 deletions on each store for each update, and S more for `share`. A reader whose edition is replaced starts again, where it used to have two
editions of time, so it now tries up to 16. A keeper that dies between the deletions and the head leaves the link shut until a keeper runs.

**Tests.** The case of this name, `link-of-last-release-keeps-an-earlier-text` and `link-keeps-an-earlier-text-on-a-store-that-was-out`. Each failed before the
fix.
