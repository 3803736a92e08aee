# A login that becomes the shared credential

## The problem

A device that has missed a change of key is told to run `store login`. Only that command, `join` and `recover` dropped a login that equalled the shared key. If the space took
the key later, the device kept it as its own, and was shut out at the next change. An admin whose key was already cancelled had no other way than that login.

## Options

| option | outcome |
|---|---|
| Fall back to the shared credential when a login is refused | Each trial that rests on a refusal would have to know which of the two had answered. |
| Drop the login at each `sync`, once all spaces share it | Spaces at one URL change one at a time. The first would miss its next change while the second still needs the login. |
| Each space gives it up by itself, and the device with the last | Chosen. |

A device that slept through two changes never sees its login as the present key. Epochs list replaced credentials, so that counts too, once the store is seen to take the present one.
Without that trial, an admin could not go back to a former key after a bad change.

An open space holds a copy of the logins. While the login equals the shared key, that is harmless. Once they differ, that one space reopens, within 5 s under `run`, which
ends a command that is waiting on it. Sharing the logins with the open space would spare that, and touch every place that reads them.

## A key that is cancelled first

`store credential` now asks the home store whether it still takes what the device uses. If not, the device borrows the new key for that command. Keeping it as a login
would have told the admins of one, which cannot be taken back: if it could list, each later revocation of that device would wait for a person's word.
Trying the old way first and borrowing after a failure was ruled out, since a refusal is retried for the whole `--timeout`.

If most of several homes refuse, the others still need `store login` first. The key is sent to no store that the user did not name.
