# One lost blob restarted a whole upload

**Found by.** Timing a [thin link](../store-client.md), where one of 14 uploads of 10 MB began again.

**How it showed.** The stores refused the copies of one blob for a moment, and 20 MB were put for that file.

**Cause.** engine/blobs/transfer.rs put a blob again only once eight were stored, and files under 16 MiB are not resumed.

**Fix.** Any upload of several blobs puts a lost one again, twice at most. A full store's refusal is not repeated.

**Cost.** In an outage, such a save takes up to two more tries, 3 s apart, to say that it is queued. The second slow run of those 14 is still unexplained.

**Tests.** The case of this name, which failed before the fix.
