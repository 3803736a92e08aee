# kit-cannot-enter-full-stores

**Found by.** The tester of the operator's tools, a model.

**How it showed.** With the only device lost and the stores at their quota, `recover --check` said that the kit works,
and `recover` exited 75 with no file. The stores held garbage, but only a device that is in can compact, or cut the lost
one off.

**Cause.** `recover` in engine/src/entry/recover.rs puts a pickup and its records before it fetches anything, and
`try_kit` only reads.

**Fix.** The wrong answer is fixed: `--check` puts 256 kB on a quorum of the homes and deletes it, and both commands say
to raise the quota. Entering with no room at all is open. The kit cannot make room, since the history period runs from when
it learns of a version, and the lost device's view holds the garbage back. Fetching files without becoming a device would
be a new mode, and was not tried.

A first trial of 32 kB passed stores on which a recovery, which put 53 kB in a space of one device, then stopped.

**Cost.** `--check` now writes. A space of many devices may need more than it tries.
It can leave one such object on a home that is slower than 3 s.

**Tests.** The case `kit-check-passes-full-stores`, which failed before the fix, and `kit-cannot-enter-full-stores`, which
now asks for the files and is expected to fail.
