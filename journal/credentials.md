# Credentials that can list or undelete

Revocation assumes that a deleted object stays deleted and that a name cannot be guessed. Many real
credentials break one or both. The probe showed that this is easy to miss: on MinIO with versioning
on, a key limited to put, get and delete still reads a deleted object by its version id.

So `cut off` and `done` wait for such a credential's cancellation. The question was where to keep
the record of which credentials a lost device could know.

| option | outcome |
|---|---|
| Look only at the store's present credential | Wrong. Replacing a credential would end the wait while the old one still worked. |
| Each device remembers the credentials that it has seen | A later admin never saw the old one, and would report `done` too early. One user's confirmation would reach nobody else. |
| A new kind of fact in the logs | Closings would have to archive it, and it would repeat what rotations already order. |
| A list in each epoch | Chosen. A credential changes only by a rotation anyway, and that epoch's excluded devices are exactly those that never learn it. |

None of the rejected options was built. The cost of the choice is one more rotation after each
cancellation, which moves no data.

A refusal alone is weak evidence, since a proxy or a broken server may refuse everyone. It counts
only twice in a row, each time with the present credential accepted.

Devices' own credentials were briefly keyed by store id, so that every spelling of a URL would
match. But whoever describes a store picks its id, so an invite could have drawn a device's
credential to another server. They are keyed by the exact URL.

Tests on real processes found two faults at once. A one-shot `sync` learned a new credential but
left the old one in the device file, so the device was locked out after the cancellation. And
`store destroyed` gave up on the dead store's errors before its own rotation could commit.

## Notes in the logs

A device's own login, its cancellation and a declared trash must reach every admin, and outlast closings. Only admins write epochs.

| option | outcome |
|---|---|
| A new kind of fact | Earlier releases cannot parse the manifest, and would stop reading that device. |
| Wait for every device's own login, known or not | Every revocation would need a confirmation. |
| A holding under a path that no folder has | Chosen. Any role may state one, none can be taken back, and every release archives them. |

## Dormant credentials

A narrow credential that is replaced and not cancelled may be widened later. Listing it as strong would make every revocation wait for it.
So it is listed under the complement of its store's id, where earlier releases pass over it, and is tried by each revocation.
