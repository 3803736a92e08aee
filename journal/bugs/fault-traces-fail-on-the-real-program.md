# Four fault traces fail on the real program

**Found by.** The record checker, in `cranny-lab trace NAME --seed 9901 | cranny-lab replay - --program CRANNY`, at 31cf50c on a busy machine.
**It is not traced, and no fix was tried.**

**How it showed.** Nine of fourteen traces kept every promise, and `rationed-store` [was late](revocation-on-a-rationed-store-makes-news-late.md), as it is known to be.

| trace | breach | runs |
|---|---|---|
| `recovery` | `cranny recover` had not returned after 360 s. After the new admin's `done`, about 300 times a store still held an object that a revoked admin knows. | 2 of 2, and 1 of 1 at 75129a1 |
| `lender-faults` | 82 such sightings, after the `done` of a lender | 1 of 1 |
| `lost-lender` | 4, of two objects from before the trace began | 1 of 1 |
| `faults` | 2, of one object that the revoked admin had put | 1 of 2. At 75129a1 one run had an object that was put again just after its deletion. |

No run lost a write, and in none did the cracker gain an object or a document.

**Cause.** Not known. Every device in these sightings was an admin or a lender. The checker takes for a blob whatever was sent as content or for a
move, and admins also check and repair other objects that way. So some may be the checker's mistake, but that was not shown.

**Tests.** None in CI: each trace takes five to nine minutes, and the command above shows it.
