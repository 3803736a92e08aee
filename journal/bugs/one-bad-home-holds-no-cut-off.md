# one-bad-home-holds-no-cut-off

**Found by.** A lead of a tester, a model, which the model that fixed it reproduced.

**How it showed.** One home store of three answered every get with junk. `revoke` stayed at `pending`. A home whose puts
all hang only delayed `cut off`, to about 12 s.

**Cause.** A cut-off went on with the first quorum that confirmed its deletions. The bad store was among them, and could
never show the share to be gone.

**Fix.** Each store was already asked one get beside the deletion. That is now for a random name, and a store that
serves it does not count. A home that confirms deletions, says "absent" for other names and still keeps the share can
hold a cut-off up as before, if it is among the first to answer.

**Cost.** Junk counts as a slow flag, so that cut-off waits out the long lease of 16 s.

**Tests.** The case `one-bad-home-holds-no-cut-off`, whose junk half failed before the fix.
