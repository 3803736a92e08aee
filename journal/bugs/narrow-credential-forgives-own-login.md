# narrow-credential-forgives-own-login

**Found by.** A tester, a model, whose part was revocation, logins and the recovery kit.

**How it showed.** `done` is false. A revocation waits for a shared login and for the laptop's own, since the store has come to
list. The admin replaces the shared one with a narrow one, and cancels it. `done` follows with no `store cancelled`, and the
laptop's login lists the store.

**Cause.** `strong_login` in `state/store_notes.rs` goes by the store's present `can_list` and `can_undelete`. `store credential`
sets those to what the new credential can do, so nothing remembers that the own login counted as strong.

**Fix.** Before `store credential` replaces a credential, the admin notes in its log each own login that counts as strong on
that store.

**Cost.** One note for each such login. A login that the admin has not yet heard of, or a replacement by an earlier release,
gets none.

**Tests.** The case `narrow-credential-forgives-own-login`.
