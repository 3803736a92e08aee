# Every account could list what `serve` holds

**Found by.** The tester of guards and secrecy, a model.

**How it showed.** Another user read the names and objects with no token.

**Cause.** The directory was made under the umask.

**Fix.** It is made private.

**Cost.** A directory that is there already keeps its mode.

**Tests.** The case of this name.
