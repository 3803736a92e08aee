# A file stayed under its old name after a merge had moved it

**Found by.** The folder's random test, seed 41762.

**How it showed.** One device showed the text under two names until its next full survey. Its user overwrote
one, and the other then went.

**Cause.** A save notes that its own news needs no look. One that a colleague's edit had overtaken brought no
news of that path, so the note stayed and swallowed the device's later merge.

**Fix.** Any look at a path drops the note.

**Cost.** None.

**Tests.** In `crates/folder/src/tests`: `random.rs`.
