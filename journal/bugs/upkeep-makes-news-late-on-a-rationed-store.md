# Upkeep makes news late on a rationed store

**Found by.** A model, which ran the scenario of `eight_devices_save_and_cut_off_on_ten_requests_a_second` on more seeds than the test has.

**How it showed.** On 29 of 80 seeds a file took over 30 s, or `cut off` over 15 s. Most late files came long before the revocation.

**Cause.** A temporary harness named the caller of each request. Once sweeps are shared, a device can go 40 s with no refusal. It then began its
checks of the logs at full speed, and the look for gaps alone is 42 requests. Its spacing started again from 20 ms, so it took most of the allowance
for ten seconds, and the next device did the same. Reads that were only waiting out a pause were also sent twice.

**Fix.** After a shortage, upkeep's reads of control objects go 3 s apart, and speed up slowly. Any refusal within 90 s starts that again. An outage of
30 s ends it. A manifest's own looks do not wait for those turns, since saves queue behind it. No read is sent again to a store that has refused a
request meanwhile. No check was dropped.

| change | failing seeds |
|---|---|
| none | 29 of 80 |
| no look for gaps while sweeps are shared, which would give the check up | at least 6 of 100 |
| checks wait 90 s after a shortage, and not 40 | at least 10 of 100 |
| slow checks, unless all of a device's refusals came in a row | 8 of 96 |
| **slow checks** | 2 of 96 |

No file is late on those two. `cut off` takes 15.3 and 16.2 s, where the test allows 15, and that was not traced.

**Cost.** After a spell of refusals, a running device's round of checks can take a minute longer. On a store that stays rationed, a look for gaps takes two minutes.

**It does not mend** [a revocation among saves](revocation-on-a-rationed-store-makes-news-late.md). With all checks held back, 13 of 32 seeds of that
were still late, and 9 or 10 with slower moves or a longer hold on saves. Leases, boards and looks for grants take the requests there.

**Tests.** `upkeep_makes_no_news_late_on_ten_requests_a_second` in `crates/sim/tests/sim/rates.rs`, which runs the real store client, and
`checks_come_back_slowly_after_a_limit_and_at_once_after_an_outage` in `crates/store`. It was not measured with the real program.
