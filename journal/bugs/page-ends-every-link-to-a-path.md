# "End the link" ended every link to its path

**Found by.** The tester of the local page, a model.

**How it showed.** Ending a dead link also ended its replacement. A request that was kept in an outage did not show.

**Cause.** A request to unshare could name only a document.

**Fix.** It can also name one link, by a stand-in id in the same durable set. The status marks such links as ending.

**Cost.** An older program on the same home drops a waiting request for one link, which then stays listed as open.

**Tests.** `crates/page/tests/keys.test.js`: "ending a link in an outage shows".
