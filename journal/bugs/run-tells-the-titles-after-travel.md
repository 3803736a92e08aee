# `run` told the titles after `travel`

**Found by.** The tester of guards and secrecy, a model.

**How it showed.** After `travel` or a cut-off, the service replayed the space's events, and its memory held titles and text.

**Cause.** Only a lock dropped the events and replaced the process.

**Fix.** Soon after a running space has gone, `run` drops its events, lets running commands end, and starts afresh.

**Cost.** It does not start afresh while another space is mounted, or if that would leave other spaces or held cards behind a passphrase.
There only `lock` clears its memory.

**Tests.** The case of this name.
