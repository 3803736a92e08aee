# A browser called the opening of a file an unsaved change

**Found by.** A run of CI that refused a whole release. Three tests of the browser's device failed together: an upload that is not called saved,
an edit that outlasts a sleep, and a cleared storage. All three guard against loss, and the log had kept only the last one's line number.

**How it showed.** The three share one browser, and the second and third need the file that the first uploads. The test between them, which needs no
file, had passed. So the first had failed before its upload was saved, and the others followed.

**Wrong guesses.**

| guess | trial | outcome |
|---|---|---|
| "Try again" is pressed before the store has read that it has room again. | The store was told 0.5 and 3 s late. | Both passed: an upload keeps trying for 10 s. |
| A later status names a command, which the inspection refuses. | The page was watched for 3 to 40 s. | Its text never changed. |
| The machine is too slow. | 11 copies, with up to three on one core. | All passed. |

One of those 19 runs failed in the test's first line, after 9 ms: the tab warned of closing before anything had been uploaded.

**Cause.** The test before it previews a picture. A device records what it opens in a manifest, so that `exposure` can list it. A device with no
directory counted every manifest on its way as an unsaved change. The page asks twice a second, and if it asked in that instant, it said
"Not saved yet" and warned of closing until its next status, up to 5 s later. Nothing was lost. On full stores the warning stayed for good.

**Options.** Having the test wait would leave the false warning. Counting only manifests with a file's version would drop the warning for a queued
request to revoke, which does need the tab. So only manifests that say nothing but what was opened or read are left out.

**Fix.** `Space::unsaved_changes`.

**Cost.** A status reads the outbox, which is empty unless something is queued.

**Test.** `crates/web/tests/rules.test.js`: "opening a file is no unsaved change". It holds the record's put, and so fails every time without the fix.
