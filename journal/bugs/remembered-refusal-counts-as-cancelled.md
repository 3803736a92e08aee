# remembered-refusal-counts-as-cancelled

**Found by.** The tester of the connectors, a model.

**How it showed.** A server refused everyone for 20 s. After `store credential`, `done` came with no request sent with
the old password, which still worked.

**Cause.** The trial used the connector's cached client, which replays a refusal from memory to spare the server failed
logins.

**Fix.** Each trial has a client of its own. What could leave a trial open is ruled out before the old credential is
sent, so that a cancellation costs three failed logins.

**Tests.** In `tests/cases`: `remembered-refusal-counts-as-cancelled`.
