# A slow keeper puts a link back

**Found by.** The tester of the clients and connectors, a model.

**How it showed.** A sharer's upload of a link's copy was slow. Meanwhile an admin took her edit back, and renewed the link. Her upload then landed over
his, and she went offline. The link showed the text that he had removed, although his device ran and synced.

**Cause.** Both keepers read the same head, and gave their editions the same number. links/stale.rs `is_behind` compares only numbers, and
links/audit.rs, which compares versions too, reads a link back only after this device's own put has failed.

**Fix.** Both ask `has_gone_back`: an edition with this device's number and another version that it knows is put again.

**Cost.** One more edition in that case.

**What is left.** The older text shows until the slow keeper hears the news, or an admin's device looks the store over, as it does at a `sync` and while it runs.

**Tests.** The case of this name.
