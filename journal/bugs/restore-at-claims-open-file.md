# restore-at-claims-open-file

**Found by.** The tester of the clients, a model.

**How it showed.** `restore --at` exited 0 while a file that a program had open still held the damage.

**Cause.** It judged by the catalogue, and not by the folder.

**Fix.** It shares `sync`'s verdict, as every command that fetches now does, and exits 75 while the file waits.

**Cost.** A script sees 75 where it saw 0.

**Tests.** In `tests/cases`: `restore-at-claims-open-file`.
