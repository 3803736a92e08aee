# login-before-join-sees-another-folder

**Found by.** The tester who tried to break the fixes for revocation, logins and refills, a model.

**How it showed.** A login that is given before `join` is never checked for showing the space, so that admin's `done` is
false. One of three stores is a WebDAV server that gives each user a home of their own. A second admin runs `store
login` with her own user and then `join`, as docs/stores.md says for a new device. Her home has an empty folder of that
name, and she joins through the other two stores. Her revocation deletes from her home, and is `done`. The laptop's
login and keys still fetch from the real folder a document that it never had.

**Cause.** cli/store/credentials.rs `login`: require_same runs only on spaces that open; join/recover never check; in
`vet` the new login vouches for itself (engine/revocation/place.rs with_own).

**Fix.** It is open. No fix has been tried.

**Tests.** In `tests/cases`: `login-before-join-sees-another-folder`, which is expected to fail.
