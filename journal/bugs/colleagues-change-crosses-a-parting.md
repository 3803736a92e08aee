# A colleague's change that crossed a parting was undone

**Found by.** The fixer of [a like case](deletion-after-crossed-rename-is-undone.md), a model, looking for the same mistake elsewhere.

**How it showed.** Two people renamed one file differently. One deleted the other's while that one's device gave it a document of its
own, and it came back on every device.

**Cause.** Both supersede the stray version, and the offshoot repeats its bytes. Taking turns orders only one device's saves.

**Fix.** None yet, and none was tried. An offshoot that still repeats its origin should be withdrawn once that has another child, as
a crossed repack is. The folder cannot notice this, since a record of the offshoot does not name the origin. The engine's table of
crossed documents could.

**Tests.** In `tests/cases`: `colleagues-change-crosses-a-parting`.
