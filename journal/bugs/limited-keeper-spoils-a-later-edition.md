# A limited keeper spoils a later edition

**Found by.** A tester, a model.

**How it showed.** A keeper under `limit --up 100kB` put a part after another keeper had finished three editions. The link of 20 MiB then failed to open for four minutes, until the limited keeper had copied it all again.

**Cause.** Editions share two sets of names. A keeper looks for a later edition after each part, and the wait for the limit came between that look and the next put.

**Fix.** A link's copy waits for no limit, as before.

**Cost.** It can fill the line. Whoever limits it again must keep this case passing.

**Test.** The case of this name, which failed before the fix.
