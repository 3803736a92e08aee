# A join hung after its inviter was demoted

**Found by.** The tester of revocation, a model.

**How it showed.** `join` waited for ever, and no `status` listed it.

**Cause.** The sponsor left the enrolment out, and still marked the invite as used.

**Fix.** The gate refuses it with an answer, so `join` exits 1 and asks for a new invite.

**Cost.** None. An older joiner reads the refusal as "another device has used this invite".

**Tests.** The case `demoted-inviter-strands-joiner`.
