# Answers that held only without `run`, or only for one space

Each has a case in `tests/cases`, which fails on the release before.

**`in-sync` with no store** (`running-device-is-in-sync-with-no-store`). Commands took "`run` is running, and has caught up
once" for "up to date". Without `run`, opening the space is what notices an outage.

| option | why not, or cost |
|---|---|
| Report the engine's `LateNews` warning as the state | It is right only 30 s into the outage, so the two ways still differ. |
| Read all logs for each command | A request for each device of the space, where there was none. |
| **`status` holds the read lease, as opening does** | One get a home store, and none if the lease is running. |

All other commands pass `Context::catch_up`. It now trusts `run` only while the news is within the promise of 30 s plus the
staleness, and otherwise reads them or fails as it would without `run`. A `status` that could not read all news in its 8 s used
to say `in-sync` too, with or without `run`. It says `NOT UP TO DATE`.

**A done revocation called pending** (`revoke-calls-a-done-revocation-pending`). A space where this device may not revoke the
target refused, even if there was nothing left to do. Dropping such a space from the command would say `done` while it was
only cut off there. So the entry is *followed*: its stage counts, and nothing is recorded. It is still refused if the new
`--since` would take along a device that is in.

**The same with the stores out.** The catalogue's key is in the pickup, since a cut-off could not otherwise close a stolen disk. So a command that starts
offline can read neither names nor revocations, where a running program can. Making `run` refuse `ls` as well would be equal and help nobody. A list of finished revocations
in the clear would tell a thief who was lost, and could repeat a `done` that a restore has withdrawn. So `revoke` says `pending`, and why it cannot tell.

**Cancel a key that is in use** (`rotation-says-to-cancel-a-key-in-use`). The advice names each other store of this device
that has the same credential on the same server, in `store credential` and in `revoke`. `store remove` likewise names the spaces
that still use the server. Changing those spaces unasked was rejected: the new key may not open their paths, and this device
may be no admin there. Of a space that cannot be opened, only the home stores are known.

**The kit's time** (`kit-notice-gives-the-wrong-time`). An enrolment is dated by when this device first saw it, so that a thief
cannot backdate it past `--since`. That is right for the decision and wrong as a statement. Showing only the record's own date
would repeat a thief's lie, so both are shown when they differ by more than 10 s. "Last seen" has no such second date.

**Thirty spaces** (`revoke-in-thirty-spaces-runs-out-of-descriptors`). Each store URL had its own windows, 8 orphans, idle
connections and 20 spare ones.

| option | why not, or result |
|---|---|
| Revoke in a few spaces at a time | It delays cut-offs, and `run` alone can use every descriptor. |
| One semaphore for all connections | Requests that wait for a lease hold theirs, and the renewal needs one. A silent store would stop all others. |
| **An eighth of the limit for requests, an eighth for idle connections, and one of its own for each window** | Under a limit of 1,024: 651 descriptors at most with 30 spaces, where all 1,024 were used. |

Eighty spaces still touch that limit, since each holds five descriptors for its database and watcher. So `revoke` also tries
a space again that found none left.

**The guide's first command** (`first-command-of-the-guide-fails`). The probe asked which stores the device's spaces use, and a
device with no name refused to say.

**A traveller comes back as a new person.** That stays. Her member key is what lets her revoke her own entries and open their
pickups, so `travel` must destroy it, and an admin never keeps it. A device's tag is its own word. The advice was wrong, and
now says that the admin who invites her must revoke the old entry.
