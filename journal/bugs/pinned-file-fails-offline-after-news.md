# A pinned file failed offline once a newer version was heard of

**Found by.** The tester of clients and connectors, a model.

**How it showed.** It gave an I/O error for the whole outage.

**Cause.** A path always showed the newest version.

**Fix.** While fetches fail, a pinned path shows the last version that is all in the cache. An open that needs a fetch tries it first.

**Cost.** A database that was saved with a log has no such stand-in, since its log might be another version's.

**Tests.** [`pinned-file-fails-offline-after-news`](../../tests/cases/folder/pinned-file-fails-offline-after-news.py).
