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

**What is left cannot be prevented.** Take two images with equal memory, disks and clocks, and give each a different file. Stores may answer every get
as of S ago, so for S each sees exactly what it would see alone. Alone it must say `SAFE` sooner than that, or every save waits. So both put and both say `SAFE`.
Readers cannot list, so they find an entry only by names that follow from what they knew before, and those are the same for both images. A put has no condition, so
the later replaces the earlier. Spreading entries over k names by their content leaves a chance of 1/k, and multiplies every reader's gets by k.
An original on the first release never looks for a mark, and nothing that a copy puts can change that. Both are limits in `docs/security.md`, and `seats.rs` keeps the script.
