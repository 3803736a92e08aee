# A second `travel` forgot an unspent invite

**Found by.** The tester of the operator's tools, a model.

**How it showed.** After a waiting join was dropped, the next `travel` exited 0 while backups held a usable invite.

**Cause.** Only the command that dropped the join knew of the invite.

**Fix.** The device file keeps its id and expiry. `travel` and `passphrase` fail until then, or until `--revoked`.

**Cost.** Meanwhile, earlier releases cannot read the device file. The device keeps no credential, so it cannot see a cancellation by itself.

**Tests.** The case of this name, which failed before the fix.
