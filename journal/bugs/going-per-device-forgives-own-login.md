# going-per-device-forgives-own-login

**Found by.** A tester, a model, whose part was revocation, logins and the recovery kit.

**How it showed.** `done` is false. Every device has a login of its own that can list, and the space still has a shared one. A
laptop is revoked, and the admin then runs `store credential --per-device` and cancels the shared login. `done` follows with no
`store cancelled`, and the laptop's login lists the store.

**Cause.** `carry` in `credentials.rs` lists the new, empty credential as denied to every excluded device, as it would a new
secret. `outstanding_credentials` takes that for the cancellation of the device's own login, which its note had announced.

**Fix.** A login that a device has announced is waited for until `store cancelled`, whatever an epoch lists as denied
(`strong_logins`).

**Cost.** If only an admin of an earlier release has confirmed the cancellation, it must be confirmed again.

**Tests.** The case `going-per-device-forgives-own-login`.
