# synced-device-locked-out-by-store-remove

**Found by.** The tester of the operator's tools, a model.

**How it showed.** A member that had synced twice after `store remove` was locked out when the old store was switched
off.

**Cause.** A pickup moves only while no older epoch is open, and an admin's `sync` left up to three open.

**Fix.** While a removed home store is not declared destroyed, an admin's `sync` closes them. A device whose pickup is
still there says so.

**Cost.** Such a `sync` waits out a drain after each change of keys.

**Tests.** In `tests/cases`: `synced-device-locked-out-by-store-remove`.
