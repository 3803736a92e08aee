# News has no slack

**Found by.** A model that ran `cranny-lab envelope`, and several tests that failed after unrelated changes.

**How it showed.** With no fault, news took 21 to 25 s. On a store with ten requests a second, up to one seed in 25 had a late file or a slow `cut off`.

**Cause.** Rests were as long as the promise allows, even just after an outage or a change of keys. Under a limit, a device that was seldom refused went back to sweeping and checking at full speed.

**Fix.** Rests are 3 s shorter, trouble makes a device attentive for 70 s, and a limit is remembered. [The figures](../slack.md).

**Cost.** An idle device makes a fifth more requests, at $0.29 a month where it was $0.25. For three minutes after a limit is lifted, a small space goes on sharing its sweeps and putting off its checks.

**Tests.** The case `device-rests-right-after-an-outage`. In the simulator, `with_no_fault_news_leaves_ten_seconds…`, `devices_that_have_met_…` and `on_ten_requests_a_second_the_slowest_file…`.
