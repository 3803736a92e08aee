# A store that takes ten connections never gives `done`

**Found by.** A tester of the connectors, a model.

**How it showed.** A host closed each connection beyond ten. `revoke` opened 2,813 in 100 s, and kept saying "it hung up".

**Cause.** Each request of a burst opened a connection, and a closed one counted as an outage.

**Fix.** After three new connections in a row are turned away, a request waits for one of the others. If an older one then brings an answer, the pool keeps to that number for a minute.

| option | why not |
|---|---|
| An option `connections=N` | The default would stay wrong. |
| Shrink the windows | There are eight for each store, so even the smallest allow sixteen. |

**Cost.** The limit is learnt anew each minute, which can fail a few puts. On such a host a lease can wait behind transfers.

**Test.** The case of this name.
