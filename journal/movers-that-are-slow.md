# A move under overload gets slower, and no larger

## The problem

In [the storm of 2,000](where-the-storm-of-2000-goes.md#1-movers-repeat-each-other), movers repeated each other's work, which kept the machine full. That entry's two censuses show it:
*starved* is its first command with `--starve 3s`, and *limited* its second with `--byte-limit 1500000`. Each cell is one run on virtual time.

| build | starved: fetched for each put | deletions | worst `done` | limited: fetched for each put | deletions | worst `done` |
|---|---:|---:|---:|---:|---:|---:|
| 70ce5948 | 2.0 | 243,000 | 66 s | 2.6 | 111,000 | 214 s |
| the helpers' rules below, with an admin that waits for a stall | 1.1 | 84,000 | 133 s | 1.0 | 57,000 | 165 s |
| and [the cheaper move](cheaper-move.md), with an admin that helps | 1.2 | 85,000 | 62 s | 2.0 | 45,000 | 221 s |
| and no spare reads in a queue | not run | | | 1.2 | 28,000 | 108 s |

On real processes, with the second row alone, the storm of 2,000 fetched 1.2 times what it put and finished every revocation, in 42 to 95 s. The machine was still full, and 345,684 sightings were late.

## The rules

They were built together, and none was timed alone. The first, third, fourth and sixth have tests in `crews.rs` or `drift.rs` that fail without them.

| rule | why |
|---|---|
| A helper reads the crew's logs before it takes another's piece, and counts silence only up to that reading. | It had judged by the news, which took 31 s. `reader.covered()` would cost no request, but would never relieve a dead helper while the relays are dead too. |
| While its own renewals queue, it takes one share at a time. | A helper that found all silent had taken all 256 pieces. |
| In the first two minutes, a large crew relieves nobody who is alive while over half is undeleted, or requests queue. | Each helper has all its eight pieces in hand at once, so there is no far end to work from. The first to finish had taken half of everyone's. |
| A second mover asks for the old names first. If none is served and the new copy is read, it deletes nothing and keeps no escrow. | That is one fetch in place of five. |
| The admin takes no more overdue pieces than it has done, and where requests queue only once no report comes. | After 20 s it had taken all that was left. |
| For 30 s, a look for grants does not count toward the slow flag if the device's own timers were late. | One flag makes the drain 35 s for all. The limited census still raises flags, since there the stores are slow. |
| A read whose bytes are coming is repeated after 4 s, not 1. | A starved reader fetched a second copy beside the first. |

## Wrong guesses

- **That the admin's redoing was only waste.** In a census it is not starved, and it had carried the move: making it wait for a stall doubled `done`. It now helps whenever its own requests do not queue.
- **That a long link can be told by its mean latency.** A queue at the stores looks the same, so the spare reads for long links doubled the limited census's bytes. They now stop when renewals queue for four of the quickest round trips.

## Not built

- Counting a blob's second read in the ration of repeats. A hung store would use the ration up, and there are at most two such reads at a time.
- A narrow start for a second crew. No run pointed to it.
