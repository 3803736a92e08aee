# A sleeper saves where the thief reads

**Found by.** A model reading the recorded limits. The case shows it with the stock program.

**How it showed.** A device slept while a second admin joined and revoked the first. After `done`, the thief put the old epoch back and deleted the
first admin's grants. The device woke, called a new file saved, and the thief fetched it.

**Cause.** The device can compute only names that come from the epoch's key, its ticket, and its pair secrets with devices that it knows. The thief
has the first two, and the one pair that is in use. So it can make every answer what it would be had nothing happened and the admin were merely off.
In that world the device must save, since nothing may wait for a sleeper.

**Fix.** None, and nothing was built.

| option | why it fails |
|---|---|
| `done` waits for the devices that `revoke` names | it waits for a sleeper, for ever if that is lost |
| the revoker cuts those devices off too | an admin's thief can copy their sealed shares beforehand and put them back, and honest sleepers are locked out |
| a long sleeper needs an admin's or the kit's fresh word | the thief signs as that admin, and the kit is on paper |

**Left to try.** One part is not impossible: a revoker that the sleeper knew as a mere member has put it a grant that no thief can name. Looking for
that takes a quorum read for each known device, at every start and every epoch lease, since any of them may have been promoted. It does nothing
against the order in the case.

**Tests.** The case of this name, which is expected to fail. `a_sleeper_whose_grants_are_erased_is_named_and_saves_nothing` covers a thief who puts nothing back.
