# A record was put that no reader accepts

**Found by.** A model, as a tester, with a space of thousands of devices.

**How it showed.** An admin said that 4,200 devices stay, which a stolen admin had let in. From then on no colleague received his saves, though he called them saved.
With 2,000 devices the saves arrived, but his `cranny run` took a whole core and `status` timed out. And after a rename of a folder of 600 GB, a mount saved nothing more.

**Cause.**

- His word listed every device in one remark, and readers refuse a remark of over 64 KiB. `compose` checked a manifest's size, and none of the other limits that its readers check.
- Each status decoded that list once for each device in it.
- A save that did not fit one manifest was refused whole, and the same save was tried again.

**Fix.** `compose` applies the readers' own check before it signs. The word is split into lists of 4,000, which earlier releases already add up, and each is decoded once for a status.
A save leaves the changes that do not fit for the next one. It parts no changes that are tied together, so a caller that ties over 32 MiB is still refused.

These are the other records that grow:

| record | grows with | what bounds it |
|---|---|---|
| the word on a link that a revocation has ended | revoked devices | It now lists at most 4,000. Only the latest is kept, so it cannot be split. It feeds only a reminder. |
| a log entry | the unsaved manifests that it carries into a new epoch | Nothing more is queued once they come to 56 MiB. Carrying them in parts would call a later one saved before an earlier one. |
| a commit | devices, and epochs times changed roles | An admin now signs no record whose commit would pass 56 MiB. By calculation that takes about 2,600 changes of role, each of another device. The keys then cannot change, and a revocation stays at `cut off`. |
| the words on a suspect store, and on unbundled moves | epochs that are not emptied, or that a small file has been in | They hold about 6,500 epochs, and are refused beyond that. They are not split. |
| inventories of links, losses, holdings, drops, forwarded manifests, an office's records | files or devices | They were split already. |

**Cost.** Each manifest and each proposal is measured once more.

**Tests.** `bulk/sizes.rs` in the simulator, and unit tests in `along.rs`, `exposed.rs` and `save.rs`. The limit on a commit has no test.
