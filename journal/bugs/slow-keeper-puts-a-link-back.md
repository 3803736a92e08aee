# A slow keeper puts a link back

**Found by.** The tester of the clients and connectors, a model.

**How it showed.** A sharer's upload of a link's copy was slow. Meanwhile an admin took her edit back, and renewed the link. Her upload then landed over
his, and she went offline. The link showed the text that he had removed, although his device ran and synced.

**Cause.** Both keepers read the same head, and gave their editions the same number. links/stale.rs `is_behind` compares only numbers, and
links/audit.rs, which compares versions too, reads a link back only after this device's own put has failed.

**Fix.** None, and none was tried. The slow keeper mends the link when it next hears the news.

**Tests.** The open case of this name.
