# A later device omitted a moved file from `exposure`

**Found by.** The tester of stores, a model.

**How it showed.** A file had left the lost laptop's folder, and its old version was freed. A device that joined after that said
"could hold 0 files".

**Cause.** Where a dropped version lay is noted only on the devices that had it.

**Fix.** A file whose first version this device has never seen is counted, unless it is named anyway.

**Cost.** For a laptop that followed only part of the space, such a device counts every file whose first version is freed. So does
one where an earlier release dropped that version.

**Tests.** The case `later-device-omits-a-moved-file-from-exposure`.
