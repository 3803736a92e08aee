# An earlier invite outlasted `revoke`

**Found by.** The tester of cards, journeys and invites, and the tester of known limits, both models.

**How it showed.** After `revoke --member` and `done`, the member came back by an `invite --member` on a new device. A revoked laptop's
waiting join was let in by a sponsor that shared no space with the revocation.

**Cause.** A request names entries. The gate knew a revocation only by an entry with the joiner's tag.

**Fix.** The revoker bars the tags and members that it means from every unused invite, by a remark, in each space that the command covers.
It then reads the news again. The remark names invites, so no clocks are compared and a new invite works. A demotion with `--member` bars
the invites that would give more. Ending a member's invites whenever their last device is revoked was rejected: replacing a lost laptop does
just that.

**Cost.** S more for `revoke` in a space with an unused invite, and that space learns the random tag of the revoked device. Format 2 has no
remarks, and there only the revoker's own invites end.

**Tests.** `expelled-member-comes-back-by-her-invite`, `revoked-laptops-join-is-let-in-by-another-sponsor` and
`earlier-invite-undoes-a-demotion`.
