# kit-dies-as-disks-are-replaced, repairs-leave-sleeper-saving-unseen

**Found by.** The tester of the operator's tools, a model.

**How it showed.** Three disks were replaced or restored in turn, with a clean repair after each. The kit then found
nothing, and a sleeper saved where nobody read.

**Cause.** No check looked at grants, and a refill put back only the latest.

**Fix.** `admin/regrant.rs` checks and remakes every grant that the device can name. An admin that cannot vouch for the
kit's way asks for a signpost.

**Cost.** A check asks for one grant for each device and rotation of this admin's, and the home keeps a hash of each.
Grants from before a reset, and those of format 1, are not checked.

**Tests.** In `tests/cases`: `kit-dies-as-disks-are-replaced`, `repairs-leave-sleeper-saving-unseen`. In the simulator:
`each_object::`.
