# A demotion admitted the member's next device as a writer

**Found by.** The tester of revocation, a model.

**How it showed.** `role ben read-only --member` let Ben's waiting phone in as a writer.

**Cause.** The joiner was capped by its sponsor's role before the record that held both changes.

**Fix.** A rotation caps each joiner by the role that it leaves to the sponsor, and leaves out other people that a
demoted admin had sponsored.

**Cost.** None.

**Tests.** The case `role-member-admits-a-writer`.
