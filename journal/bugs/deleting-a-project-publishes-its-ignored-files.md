# Deleting a project published its ignored files

**Found by.** The tester of clients, a model.

**How it showed.** `rm -rf` beside `run` took the project's rule file first, and what that covered was saved before `rm` reached it.

**Cause.** A missing rule file counted as lifted after 0.7 s.

**Fix.** Beside `run` it stays in force, and is listed, until no name has come or gone below its folder for 11 s.

**Cost.** Lifting rules by deleting such a file takes up to 26 s.

**Tests.** The case of this name.
