# A blob that a full store had cut short was never mended

**Found by.** A tester, a model, trying the [change that caused it](read-behind-a-proxy-that-spoils-calls-a-file-lost.md). No release has the bug.

**How it showed.** `get` blamed a proxy that was not there, and said that nothing was lost. `check --repair` on a device with the file exited 75, and mended nothing.

**Cause.** With no room for a trial, only an answer of full length counted against the store. A repair begins only once the blob is called lost.

**Fix.** Where the store takes no trial, any answer counts for a read, unless a trial on another home arrives spoiled. A deletion is as strict as it was.

**Cost.** Behind a proxy that spoils downloads, a read from stores that are all full calls a sound file lost, as release 0.3.0 does on any store. Nothing is deleted on that.
That was [narrowed later](proxy-that-spoils-a-full-stores-answers-calls-a-file-lost.md).

**Tests.** The case `cut-blob-on-a-full-store-is-never-mended`.
