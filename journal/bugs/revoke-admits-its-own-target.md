# A revoked device's waiting join was admitted

**Found by.** The testers of revocation and of a newsroom's daily use, both models.

**How it showed.** A laptop had asked to join and was then stolen. `revoke` itself, or the next `sync` of an admin,
let it in, and it fetched everything after `done`.

**Cause.** Targets came from the roster alone, and admission never looked at a joiner's tag.

**Fix.** One gate in the sponsor compares the tag with the revocations that are newer than the invite. Papers that are
already in a log are named by the request, cut off, and admitted and revoked in one record. See [the
design](../admission-gate.md).

**Cost.** Revoking a joiner whose papers are saved moves the space's content, though it had no key. `invite`, and each
admission, read the news of the device's other spaces, for up to 10 s + S if one is out. One new table in the home.

**Tests.** The cases `revoke-admits-its-own-target`, `revoke-admits-target-to-second-space`,
`revoke-passes-over-waiting-joiner`, `revoker-lets-its-target-in` and `revocation-ends-only-outdated-invites`;
`overtaken.rs` in the simulator.
