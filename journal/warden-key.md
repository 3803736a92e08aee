# Changing the warden key

**The problem.** Tickets were sealed to one key for the life of a space. A demoted admin kept its secret and
went on reading the logs, so it could delete any device's pickup for ever.

| option | catch |
|---|---|
| Seal each ticket to each admin, with no shared key. | A later admin, such as one from the kit, could cut nobody off until someone sealed every ticket again. |
| A new key, handed out in grants. | An admin can learn an epoch from a letter and skip its grant. |
| A new key, whose secret the epoch's terms seal to each admin. | A stolen admin can name a key and withhold the secret, and nobody could open what is sealed to it. |
| That, with each ticket also sealed to each present admin. Chosen. | About 300 bytes an admin in each ticket, and only after a demotion. |

A revocation changes no key, since a revoked device reads no later ticket. An admin that demotes itself draws the
new key and so knows it, but it cannot close that epoch, and the admin that takes over draws another.

The demoted admin still knows the tickets in use, so each device moves its pickup at its next sync. Other people's
links end, since their tickets sign what the holders see.
