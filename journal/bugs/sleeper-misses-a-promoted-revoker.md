# A sleeper misses a revoker that it knew as a member

**Found by.** A model, which split it from [a wider bug](sleeper-saves-where-the-thief-reads.md). The case shows it with the stock program.

**How it showed.** A device slept while a member was made an admin, and revoked the only other one. After `done`, the thief put the old epoch back and
deleted the stolen admin's grants. The device woke, called a new file saved, and the thief fetched it.

**Cause.** A device looked only for the grants of admins that it knew. The revoker's grant, which no thief can name, lay unread.

**Fix.** None is in the product. In three attempts a device asked for the first grant of each member that never was an admin, if there were at most 32.
Any member can put one, so it counted only if it led, on the present home stores, to a chain that has that member's rotation.

That costs a quorum read for each member: with six of them, an idle `sync` took 43 requests in place of 31 in the first attempt. The simulator's rationed store has
none to spare. It keeps its promises on all of 24 seeds without any of these.

| the device asked | the case | seeds that broke a promise | other tests that failed |
|---|---|---|---|
| in each look for grants, at a start and after S + 10 s with no news | passed | 6 | the bound on requests to silent stores; the two copies of a lender |
| before its first leased put, and after S + 60 s with no news | not run | 10 | the eight devices on a rationed store; the suite was not finished |
| as the second, but a running device asked ahead while its stores were at ease | passed | 4 | the two copies of a lender; the suite was not finished |

In the lender's test the original notices its copy sooner, so the run without the safeguard no longer shows that it is needed. With the first and the third,
`a_sleeper_whose_grants_are_erased_is_named_and_saves_nothing` also needs a revoker that the sleeper never knew, since it finds the new keys.

**Left to try.** The third, once it is known whether its four seeds are chance, and with a lender's test that does not rest on timing.

**Since then.** The above was written before [`done` waited for named witnesses](../witnesses.md), which has what was built. The tests now pass.
