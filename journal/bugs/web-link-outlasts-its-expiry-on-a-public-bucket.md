# web-link-outlasts-its-expiry-on-a-public-bucket

**Found by.** The tester of stores, a model.

**How it showed.** A holder left the signature out, and read a link after its expiry.

**Cause.** The trial of presigning used an expired signature, and not a missing one.

**Fix.** A store counts as presigning only if it refuses an unsigned get of an object that exists. The first version read the answer as the back end does, which
takes `AccessDenied` for absence, and so refused private buckets. The case's control showed that.

**Cost.** A put, a get and a deletion in each trial.

**Tests.** The case of this name, which failed before the fix.
