# Counting requests by class

A report said how many requests a device makes, and not what for. A store cannot tell, and must not be able to.

| option | verdict |
|---|---|
| put the class in a name's last byte | It served for one experiment. It tells every store what each object is, so the build that is measured would not be the one that ships. |
| pass a class down with each request | Every call in the engine would change, for the lab's sake. |
| have the lab derive all names from the keys, as the cracker does | Each new kind of object would have to be taught to it. |
| **let a process watch its own derivations** | Every name already derives from a label. The lab remembers each name's, and the product sets no watcher. |

The steps of a revocation come from the diagnostic log in the same way, so a new line there is a new row.
Roles are read each second, since a device relays or writes only for a while.

- The class `other` holds the random names with which a device tries a store.
- A replay counts what the engine asks of its client, and the simulator what a store acted on. The client's own repeats show only in the stores' logs.
- Where two revocations overlap, each timeline has the steps of both.
- Devices that run the real program are not counted by class.
