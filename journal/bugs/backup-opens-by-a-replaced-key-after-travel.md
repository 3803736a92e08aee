# backup-opens-by-a-replaced-key-after-travel

**Found by.** The tester of cards and links, a model.

**How it showed.** `travel` and `passphrase` exited 0, and a backup undeleted its pickup with a replaced credential. A card said `cut off`, while the shared
credential on the laptop's disk could undelete.

**Cause.** Each asked only about the credential that it used itself.

**Fix.** `credentials/holders.rs` lists every credential that the space has shared and that is not known to be cancelled. The purge tries those. A device with a
card tries the ones that the card is not given, in each run and each hour, and tells the card.

**Cost.** A trial of each replaced credential, which is a failed login once that is cancelled.

**Still open.** A card misses a power that such a credential gains after the laptop's last trial. The admin's revocation that follows tries it again.

**Tests.** The case of this name and `card-misses-a-shared-key-that-began-to-undelete`, which failed before the fix.
