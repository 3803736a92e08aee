# `role --member` missed a device that was being admitted

**Found by.** The tester of news and membership, a model.

**How it showed.** The command exited 0, and the member's new phone was an admin.

**Cause.** It chose the devices once, and the phone's admission was decided before its rotation.

**Fix.** After each rotation it chooses again, until the member has no device with a higher role.

**Cost.** A second rotation in that case.

**Tests.** The case of this name.
