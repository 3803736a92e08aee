# A cancelled or used invite let its holder in

**Found by.** The tester of cards, journeys and invites, a model.

**How it showed.** An admin cancelled an invite while its maker was off, or while its joiner waited for an admin, and the holder was let in.
A restored inviter let a second device in by a used invite.

**Cause.** The sponsor asked about a cancel once, before it had read any news, and only of invites that nobody had used. It never asked
whether its own log called the invite spent. The admins asked nothing.

**Fix.** `State::is_invite_closed` answers for cancels, earlier uses and bars. The gate asks it before the enrolment and before the answer,
each time after waiting S and reading the news. Admins ask it of each applicant, and revoke one that fails. `--cancel` reads the news after
it is saved, and fails if the joiner is in by then. So either the gate sees the cancel, or the cancel sees the admission.

**Cost.** A join takes up to 2S and two readings longer, unless the sponsor is the only device. `--cancel` of another device's invite takes
S longer.

**Tests.** `cancelled-invite-lets-in-at-its-makers-next-sync`, `cancelled-invite-lets-in-a-joiner-that-waits`,
`restored-inviter-lets-in-by-a-used-invite` and `woken-inviter-lets-in-by-a-cancelled-invite`.
