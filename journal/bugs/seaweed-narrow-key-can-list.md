# seaweed-narrow-key-can-list

**Found by.** The tester of the connectors, a model.

**How it showed.** The key that the manual gave for SeaweedFS could set the bucket's policy, and so let itself list
after `done`.

**Cause.** SeaweedFS counts that as writing, and no trial asked.

**Fix.** The listing trials send a malformed policy, which changes nothing. A complaint about its form shows the power.
The manual's key may write only under the prefix.

**Cost.** One more request in each listing trial of an S3 store. A SeaweedFS key that may write to the whole bucket now
counts as one that can list.

**Tests.** In `tests/cases`: `seaweed-narrow-key-can-list`. The conformance suite's SeaweedFS key is now the manual's
new one.
