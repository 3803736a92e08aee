# anyone-reads-deleted-versions-after-done

**Found by.** The tester of stores, a model.

**How it showed.** On a public bucket with versions, a copy of the disk read its deleted pickup with no key, after the key was cancelled and `done` was said.

**Cause.** Only listing was tried with no credential.

**Fix.** The trial of undeleting on S3 also asks unsigned, which covers cards and purges. No credential counts as cancelled while anyone can undelete, and
`store check` says so.

**Cost.** One more trial for each test of a cancellation.

**Tests.** The case of this name, which failed before the fix.
