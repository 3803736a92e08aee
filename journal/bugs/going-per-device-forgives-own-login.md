# going-per-device-forgives-own-login

**Found by.** A tester, a model, whose part was revocation, logins and the recovery kit.

**How it showed.** `done` is false. Every device has a login of its own that can list, and the space still has a shared one. A
laptop is revoked, and the admin then runs `store credential --per-device` and cancels the shared login. `done` follows with no
`store cancelled`, and the laptop's login lists the store.

**Cause.** `carry` in `credentials.rs` lists the new, empty credential as denied to every excluded device, as it would a new
secret. `outstanding_credentials` takes that for the cancellation of the device's own login, which its note had announced.

**Fix.** None yet.

**Cost.** None yet.

**Tests.** The case `going-per-device-forgives-own-login`, which is expected to fail.
