# A second invite left two entries

**Found by.** A tester, a model, by reading.

**How it showed.** A waiting join was repeated with another invite. Both requests were let in, and both entries were listed as `active`, as was a
joiner whose invite had expired.

**Cause.** The first join was dropped only on the disk. The list knew no state before `active`.

**Fix.** The new invite is checked first. Then the old request is deleted, its pickup destroyed and its invite remembered as unspent. An entry that
has written nothing is listed as `not in`.

**Cost.** Up to 10 s if the first invite's stores are gone. A request that the sponsor had read already still makes an entry, which stays `not in`
until it is revoked.

**Tests.** The case of this name, which failed before the fix.
