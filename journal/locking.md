# Dropping keys before sleep

The first design was a system unit, ordered before `sleep.target`, that ran `cranny lock` and then
`cranny unlock`. It needed root, could not be tested without a real suspend, and on waking ended a
lock that the user had asked for.

The daemon now takes a delay inhibitor from logind. Locking replaces the process, which closes the
inhibitor, so the computer sleeps at the moment that the old memory is gone. The cost is a D-Bus
client: 22 more crates in the lock file.

logind can go on refusing inhibitors for a moment after it has announced the waking, so the daemon
asks again on a timer and does not go by that signal.
