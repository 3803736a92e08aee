# own-logins-declared-trash-is-dropped

**Found by.** A tester, a model, whose part was revocation, logins and the recovery kit.

**How it showed.** `done` is false. `store login URL?undelete=yes` exits 0, asks nothing, and advises adding that very option. No
revocation waits for the login.

**Cause.** `login` in `store/credentials.rs` swaps the typed URL for the space's, and the probe reads the option from the URL.
`tell_of` also notes only what a trial shows.

**Fix.** `store login` keeps the declaration, and notes it in each space that has the store.

**Cost.** None.

**Tests.** The case `own-logins-declared-trash-is-dropped`.
