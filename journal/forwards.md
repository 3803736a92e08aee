# Forwards

**The problem.** A device moves its pickup when the home stores change, and the old one stayed so that a backup of its disk
still opened. A cut-off must destroy every pickup, so it needed the old set of stores too. A space that began on one
store depended on that store for good ([the bug](bugs/first-store-blocks-cut-off-after-store-add.md)).

| option | cut-off with the first store out | backup from before the change |
|---|---|---|
| keep the old pickup, and wait for it | waits | opens |
| keep it, and do not wait | false: the backup and that store give the keys | opens |
| destroy it | comes | is locked out, and the only admin needs the kit |
| destroy it, and leave the new anchor under the old one's key | comes | opens |

The earlier journals took the first three for the only choices. The fourth works because an anchor opens nothing by itself:
the backup then needs a quorum of the new pickup, like the disk.

- The forward is put only after the new ticket is announced and no notice has shown. Any sooner, a backup could take up a
  pickup that a revoker has not heard of.
- At first only a move to other stores left one. A backup from before an earlier move on the same stores was then locked out
  (`faults` 20270193 at adb169d): its pickup was outgrown too, and its key long gone. So every move leaves one.
- Its key comes from the anchor's unwrap key. The ticket alone would not do, since admins know it.
- A passphrase must make earlier disks worthless, so it moves the pickup with no forward.
- The revoker takes the device's word that the old shares are gone. A thief can sign that falsely only with the keys
  that those shares hold. The pass that reaches every store still deletes them before `done`.
- A store that is restored from a backup brings old shares back until an admin sweeps it, as with any deletion.
