# A project that is copied into a mount publishes its ignored files

**Found by.** A tester, a model.

**How it showed.** `cp -r` failed for the project's `.crannyignore` alone, and colleagues got the file that it names.

**Cause.** A mount refuses a rule file, and remembers nothing of that.

**Open.** No fix was tried. The folder's new files could be held once its rule file is refused. That needs a stored hold with a way on, and a wait for rules that a copy brings last.

**Test.** The open case of this name.
