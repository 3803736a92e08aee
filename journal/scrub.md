# Going round every name

**Problem.** A count shows a store that has gone back as a whole. It shows nothing of one object that is lost, or one that comes back. An admin's look drew 16 blobs at random, or as many as made 3 MiB.
With 4 MiB blobs that is one an hour: in a space of 100 GB a given loss is met after about three years on average, and nothing told the user. The draw also read every upload's row, for each store, at each look.
The emptied epochs' names were asked for after 16 minutes, and then at eight times each last interval, so after a week the next look was over a month off.

| option | why not |
|---|---|
| ask for everything at each `sync` | 25,000 requests to each store for 100 GB, and some stores send the whole blob to a client that has gone. |
| a larger draw | It never ends a pass, so there is no age to tell. Covering 99% takes 4.6 times the requests of a cursor. |
| a fixed rate | It is too fast for a small space, which is asked for again and again, or too slow for a large one. |
| one cursor for the space | One store that is out stops it for all, or else no pass is whole. A store for content only is looked at only hourly. Among 300 stores one is always out. |
| a duty of its own | Each duty runs at every change of the space. The hourly look is there already. |
| sharing a pass among admins | It needs remarks, and one that a thief has signed would have to be doubted. |

**Chosen.** A cursor for each store, moved by the look that drew before. Every look takes the old budget, so a space whose pass ends within 30 days sends what it did. Upload ids are random, so the
cursor's first two bytes say what share of the pass is over, and nothing has to be counted. A pass that is behind that takes up to 64 more stretches of 32 blobs. Each is noted by itself, so a failed request loses one stretch.
Hourly looks then cover 1.4 million blobs in 30 days. The worst traffic, on a store that sends whole blobs, is what it holds, once a month and admin.

A wake-up does nothing for the scrub. `status` reads one number for each store from memory.

Old names have one cursor for the space, since listing them reads every upload's row. Their answers are empty, so only requests count: at most 21,600 a day and admin. No age is told of them, so a step that fails is left to the next pass.

**Limits.** It asks whether a name is served, and reads no content. A pass is 30 days only on an admin that runs: one that syncs daily covers 62,000 blobs in that time. The figures here are worked out, and none was measured.

## Copies that were still missing after a load

In three of twenty runs of `tests/load`, the last `check` found two to seven missing copies, with every document whole. The records were not kept. One more run of each seed, with faults like theirs and with the scrub, had none missing, so the cause is only read from the code.
That `check` can come 8 s after the last fault, and a device tries its missed copies every 10 s. Those of a device that is lost first are noted only on its own disk. An admin takes them over only if it saw that store out, and not if it was
full or failed now and then. Its next look, up to an hour later, asks for one blob of each new upload. Any other used to wait for the draw, and now waits for the scrub. Each has a quorum of copies meanwhile.
