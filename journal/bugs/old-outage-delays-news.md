# An outage that was over delayed news and revocations

**Found by.** Two testers, both models: of load, and of revocations.

**How it showed.** Half a minute after 8 to 15 s of 503s, `done` took 64 to 84 s and a saved file up to 39 s.

**Cause.** Any run of refusals counted as a rate limit. Devices then took the long epoch lease, which lasts as long as
the epoch, and shared their sweeps for 90 s. The waits for a silent sweeper added up to 40 s and more.

**Fix.** Refusals show a shortage only if the store asks for a pause of up to 2 s, or has served requests between them.
A device whose stores have not run short for 24 s sweeps by itself before the promise runs out, whoever's turn it is.
`done` now takes 4 and 9 s in those cases, and the file 8 s at most.

A first fix asked for served requests even from a store that names its pause. That made news late on 17 of 80 seeds of
the simulator's rationed store, against none: the first seconds of a limit decide whether a backlog forms.

**Cost.** A rate limit that names no pause is noticed two or three seconds later. An outage that asks for brief pauses, or
two that are under 15 s apart, still pass for a rate limit.

**Tests.** The cases `old-outage-delays-news`, `old-outage-delays-done` and `brief-503-slows-revocation`. No test
fails without the last sweep before the promise runs out.
