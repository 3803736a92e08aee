# login-on-new-device-remakes-missing-folder

**Found by.** The tester, a model, who tried to break the fix of `store-check-remakes-missing-directory`.

**How it showed.** `store login` on a device with no space yet made a WebDAV store's missing folder again, and another
device's `done` was then false.

**Cause.** A store counted as new unless one of this device's own spaces used it.

**Fix.** The probe of a login never makes a folder.

**Cost.** Before `create`, a login needs the folder to exist. `store check URL` on a device outside the space still
makes it.

**Tests.** In `tests/cases`: `login-on-new-device-remakes-missing-folder`.
