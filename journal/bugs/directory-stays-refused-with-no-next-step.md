# A directory stayed refused after its disk was given up, and a hint named no command

**Found by.** A model that tried to break two fixes. Each had caused one of these.

**The directory.** A process that has seen a disk mounted on a store's directory fails every request once that disk is gone. An operator copied the files
off the disk to the same path, and her `revoke` stayed `pending` until `run` was restarted. The message spoke only of a missing drive.

No process can tell that copy from a mount point with strays on it, so believing it would bring the false `done` back. The refusal stays, and now says to restart.
`directory-whose-disk-is-given-up-says-to-restart` tests that, and the wait is a known issue.

**The hint.** With no keeper left, the store commands advised `cranny keeper on`, which takes "on" for an invite. It now says `cranny lender on`.
`store-command-advises-a-command-that-does-not-exist` runs whatever the hint names.
