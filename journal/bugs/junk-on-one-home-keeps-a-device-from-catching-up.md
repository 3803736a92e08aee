# Junk from one home kept a device from catching up

**Found by.** `one-bad-home-holds-no-cut-off`, which failed once on an overloaded machine and passed when it was run again. On a quiet one it then failed 3 runs of 4.
The change for [records that do not open](../unreadable-records.md) had caused it.

**How it showed.** One home of three answered every get with junk. `revoke` said `pending` to the end, although its log showed the cut-off after 16 s, as in the earlier program.

**Wrong guess.** The cut-off itself seemed to wait for a trial. But it was on time, and it was the device's reading of news that failed again and again.

**Cause.** Before a device writes, it finds the end of its own log. If one home holds garbage there and another cannot be asked, it waits, since that one may have the entry.
The junk home's own answer now counted as the one that could not be asked, so two sound homes' word was never enough. That happened only if the junk home was among the first two to be asked.

**Fix.** Spoiled answers alone raise no such doubt. They are an outage, and the others' quorum decides, as it does for a home that is out. It costs nothing.

**What stays.** The cut-off takes 16 s there and not 2, as it did before. By reading, the junk passes for a slow flag.

**Test.** That case, unchanged.
