# The cases of overlapping moves raced their own set-up

**Found by.** One CI run of `late-end-of-a-move-stands-for-a-later-look`. With up to 0.1 s of added latency and random pauses, on a busy machine, 8 runs of 8 failed.

**Cause.** The program was right each time. The cases hold up Ana's deletion of a marker, so that her job ends late, and that met two of its timers:

| how it showed | runs | cause |
|---|---|---|
| Ana never logs `done`, as in CI. | 1 | The case released only the requests that were held at an earlier moment, which had timed out. She gave up on the one store that had answered nothing since. Her job then never ended, and her look was held for good. |
| The jobs do not overlap. | 6 | Ben took over her job, as he does after about 13 s, and ended it before his own began. |
| The keys fetch a blob after her `done`. | 1 | Ben took over just after his own began. So the case went on early, and put the blob back 0.3 s before her look, which a stale store hid. |

**Fix.** One home store holds the marker, and releases every request for it. It hangs up on Ben's deletion of that marker until he is ending his own job.
The case lets Ana go on as soon as she has heard of that end, and no longer after the cracker's run. It also demands that she says no second `done` while her look is unanswered.

**What stays.** Ana still gives up if that store answers none of her requests for 20 s. With the marker held 60 s longer, she did so in one run of three.

**Tests.** The five cases that use `tests/harness/overlaps.py`.
