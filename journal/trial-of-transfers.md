# A trial of the scheduler for transfers

A language model that had not written the scheduler made this trial. No person took part. It ran a debug build with 3e14aa5a, 3164a7f0 and acc07811, on loopback and one
store with no staleness. One device was behind a line of 2 MB/s each way, from `tests/harness/lines.py`. Each story ended by comparing every byte on both
devices, and on a third that joined afterwards, and with `cranny check`.

It found no loss and no wrong answer.

| stories | what happened in them |
|---|---|
| 6 | A film and 40 photos went up or down. They were stopped three times, by `kill -9`, `lock` or `pause`, and two files were edited in between. No partial file showed. Of 45 MB, 63 to 76 MB crossed the line. |
| 24 | A new version of 30 MB was on its way up or down. Its sender or its receiver renamed it or its folder, or overwrote, deleted, evicted or ignored it. |
| 5 | During a first download, the receiver made a file of that name. Or the sender renamed it, and then reused the name or deleted it, or the receiver ignored the new name or was killed as it landed under the old. |
| 12 | An album was copied, and its originals were at once deleted, or edited with their times kept, on either device. In half of them a pause held the copy back until then. |
| 2 | Sparse files gained holes and shrank while their download was killed or paused, and were then edited at the other end. |
| 3 | A file was appended to or changed in place every 0.9 s, in four spells of 20 s. Its device was frozen as soon as `sync` ended or `status` said that all was saved. The other then had the last bytes, all 12 times. |
| 6 | A device was revoked while it, the admin or a colleague was paused, or capped to 200 kB/s with a film to send. Each reached `done`, and a copy of its disk opened nothing. |
| 1 | `evict`, `get`, `share` and `travel`, also with `--offline`, all refused on a paused device with an unsaved edit. |
| 24 | Each had 45 random steps: write, edit, copy, rename, swap and delete on both devices, and kill, lock, pause and resume on the slow one. Each file had one writer, so any conflict would have been false. |

Three stories first failed by the script's mistake, and were corrected. Two took a whole earlier version for a partial file. One expected a sender's ignore rule to stop the download of what it had already saved.

Left as it is: a file that is ignored with an unsaved edit, and later let in again, gets its earlier version as a conflict copy, although nobody else has changed it.
Nothing is lost, and 8286cd2d does the same without the scheduler.

Not tried: several stores, stale or failing ones, power cuts, full disks, and files of over 80 MB.
