# A sleeper saves where the thief reads

**Found by.** A model reading the recorded limits. The case shows it with the stock program.

**How it showed.** A device slept while a second admin joined and revoked the first. After `done`, the thief put the old epoch back and deleted the
first admin's grants. The device woke, called a new file saved, and the thief fetched it.

**Cause.** The device can compute only names that come from the epoch's key, its ticket, and its pair secrets with devices that it knows. The thief
has the first two, and the one pair that is in use. So it can make every answer what it would be had nothing happened and the admin were merely off.
In that world the device must save, since nothing may wait for a sleeper.

**Fix.** None. [One part](sleeper-misses-a-promoted-revoker.md) is not impossible: a revoker that the sleeper knew as a member.

| option | why it fails |
|---|---|
| `done` waits for the devices that `revoke` names | it waits for a sleeper, for ever if that is lost |
| the revoker cuts those devices off too | an admin's thief can copy their sealed shares beforehand and put them back, and honest sleepers are locked out |
| a long sleeper needs an admin's or the kit's fresh word | the thief signs as that admin, and the kit is on paper |

**Why `done` does not wait.** Pending would be a true answer, so the first row was tried on the real program, with the list that `revoke` prints.
A space had two members, then a second admin, who revoked the first. No thief acted. The list named both members: one was running all along, and the
other had synced since. A device that saves nothing leaves no trace, and a released program cannot be made to. So nearly every revocation of a
founder would stay pending, with every device up. Revoking the named devices would not make `done` true, by the second row. Only an admin's word could end
the wait, and that admin knows no more than `revoke` does.

**Left to try.** When an honest admin appoints another, it could hand over a secret for each device, and erase its own copy. That needs a new format, and
fails against a backup from before, which the thief in the case has.

**Since then.** The above was written before [`done` waited for named witnesses](../witnesses.md), which has what was built. The tests now pass.
