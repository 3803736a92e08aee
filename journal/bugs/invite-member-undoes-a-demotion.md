# `invite --member` undid a demotion

**Found by.** The tester of news and membership, a model.

**How it showed.** A read-only member's new device was a writer.

**Cause.** The default was the highest role of all the member's entries, and a demotion passes over revoked ones.

**Fix.** It is the highest among those that stay, or else among those that were revoked last.

**Cost.** None.

**Tests.** The case of this name.
