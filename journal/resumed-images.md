# Two images of one running machine

**Problem.** The [seat](copies.md) was taken after a boot, or when the home's files were others. A resumed image shows neither. If it saved within S of its
twin, it overwrote the twin's entry, which was lost if the twin never ran again.

| option | cost | covers |
|---|---|---|
| every `SAFE` waits for the read-back | 2S + 3 s on each save | all but a put that was frozen on its way |
| a gap in a timer's ticks | a wait after any stall of a busy machine | nothing between two commands |
| the hypervisor's generation id | a listener that always runs | only some hypervisors |
| **the wall time less the time awake** | 2S + 3 s on the first save after a suspend or a step | any image whose clock is put right before it saves |

**Chosen.** The last. Slewing moves both clocks alike, so the difference stands still until a suspend or a step. More than 1 s counts.

- It is kept on the disk, since an image can be made between two commands. It has a row of its own, so older homes open as they are.
- It is read before the mark is drawn. Images made during the wait share that mark, and the one that is resumed later must draw another.

## An image with no sign

Take two images with equal memory, disks and clocks, and give each a different file. Stores may answer every get as of S ago, so for S each sees exactly what it would
see alone. Both put the same position, and the later put replaces the earlier. An earlier version of this entry called that impossible to prevent. It is not.

| option | outcome |
|---|---|
| A save counts only after a read-back, 2S + 3 s later. | Built as a trial. In the pinned script the second image then stops, and calls nothing saved. But every save takes that much longer, on every machine, and 56 other scripts of 811 failed. They were not traced one by one. The first promise also calls a write saved once it is acknowledged. Not kept. |
| The same on virtual machines alone. | Not built. It is the next thing to try. Every test that runs in one would change its timing. |
| The hypervisor's generation id. | Not built. As far as we know, Linux shows it only to root, and not every hypervisor has one. |
| A spare copy of each entry under one of k names. | Not built. It leaves a chance of 1/k for k more gets at each reader. Older admins would not delete those names before `done`. |
| **The read-back comes first only where something final rests on the entry** (`outlast_twins`). | Chosen: for [links](bugs/done-misses-the-link-of-an-image.md), [departures and compactions](bugs/final-steps-rest-on-an-entry-that-an-image-overwrites.md). |

So a plain save stays a known issue, and `seats.rs` keeps its script. It is lost if no device read it and its author never runs again. If the author does, a file may
still need its folder: one of over 1 MiB whose upload both images had under way, an edit of a file of over 64 MiB, or a small one whose blob the twin replaced while its entry stayed.

## What no read-back can prevent

An image can be frozen after its last look and before its put has left, or the network can hold that put. It may then land after any wait that the other image makes, and a store
has no condition by which to refuse it. Both images had the same state, so the name is one that the other was free to use. If the other has gone for good and nobody
read its entry, the bytes exist nowhere. Only a contest for each position before its put would avoid that, and it would hold every entry back for over 2S.
An original on the first release never looks for a mark, and nothing that a copy puts can change that.
