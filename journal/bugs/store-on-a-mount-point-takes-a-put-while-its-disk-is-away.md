# A store on a mount point takes a put while its disk is away

**Found by.** An admission in the records, shown on the real programs by a developer, a model.

**How it showed.** With its disk unmounted, a running `cranny serve` took puts, confirmed deletions and called every object absent. If the disk was back by the next look, no device noticed.

**Cause.** A directory failed only while its root was missing, and a mount point never is.

**Fix.** Once a process has seen a disk mounted on the root, it fails every request while none is. That covers `cranny serve` and `file://`. Refusing mount points altogether would refuse the volumes of containers.

**Cost.** One more `stat` for each absent object, and four for each put. A process that starts while the disk is away cannot tell, and nor can WebDAV servers or rclone.

**Test.** The case of this name.
