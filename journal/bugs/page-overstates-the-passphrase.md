# The page overstated what a passphrase covers

**Found by.** The tester of the local page, a model.

**How it showed.** It said that the disk opens no space, after a passphrase was set in an outage. `status` lost its warning while the space
was closed. After an offline journey, the dialog asked for an option that it could not send.

**Cause.** The words were fixed, and only an open space reported old copies.

**Fix.** `About` and `status` read that from the device file. The page offers the word that the device is revoked.

**Cost.** None.

**Tests.** `crates/page/tests/keys.test.js`: the two on the passphrase.
