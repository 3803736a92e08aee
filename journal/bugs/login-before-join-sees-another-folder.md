# login-before-join-sees-another-folder

**Found by.** The tester who tried to break the fixes for revocation, logins and refills, a model.

**How it showed.** A login that is given before `join` is never checked for showing the space, so that admin's `done` is
false. One of three stores is a WebDAV server that gives each user a home of their own. A second admin runs `store
login` with her own user and then `join`, as docs/stores.md says for a new device. Her home has an empty folder of that
name, and she joins through the other two stores. Her revocation deletes from her home, and is `done`. The laptop's
login and keys still fetch from the real folder a document that it never had.

**Cause.** Only `store login` compared places, and only for the spaces that opened then. `join`, `recover`, a paired
device's gift and another admin's `store add` all put a login to use unchecked. After the change, the login also vouched for itself.

**Fix.** The engine puts and deletes nothing through a device's own login until it has seen that show the space: by an
epoch's marker, or by an object put through the shared credential or a login that has passed. Until then the store counts as
out, with a message that names the cause. The check comes before the first write because a refill would put the markers there.
`join` and `recover` run it at once, and fail with that message.

**Cost.** One check for each login and space. With a credential for each device, a new login cannot refill a wiped store: another
device has to, or [its user says that it was wiped](new-login-never-refills-wiped-store.md). A joiner makes its first pickup before it can check, so one share may lie in the other
folder until the login is mended and the pickup moves. Logins that an earlier release has used are taken as they are.

**Tests.** In `tests/cases`: `login-before-join-sees-another-folder` and `recover-after-login-sees-another-folder`.
