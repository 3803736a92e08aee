# On exFAT, a cut after an interrupted copy is undone

**Found by.** A tester, a model, that read [the copy into place](save-before-a-rename-is-overwritten-on-exfat.md). That fix brought it in.

**How it showed.** `sync` was interrupted after a colleague's text had reached its path, whole. The user cut its last line. The next `sync` put that line back and exited 0, with no conflict.
Ctrl-C is enough: in 9 of 10 downloads of 80 small files it left one to three such files. A build from before the copy lost no cut in 10.

**Cause.** `take_back_copy` in disk/copying.rs takes any start of the staged file for a copy that was cut short, and deletes it. The staged file keeps its mark until the copy is flushed and read back.

**Open.** No fix was tried. Another mark right after the write would narrow the gap, but must allow for a power cut. Keeping a shorter file as one side of a conflict would close it.

**Test.** [The case of this name](../../tests/cases/cut-after-a-killed-copy-on-exfat-is-undone.py), which is expected to fail.
