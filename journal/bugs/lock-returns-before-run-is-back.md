# `lock` returned before `run` was back

**How it showed.** On a busy machine, `status` right after `lock` once gave no warning. [Holding up `execve`](../../tests/cases/travel/lock-returns-before-run-is-back.py) shows it every time.

**Cause.** A locked `cranny run` replaces its process, and lets go of the home meanwhile. `lock` took the home itself and ended, and so did the next command.
Only a daemon heeds the file that says to stay locked, so on a device with no passphrase that command opened the keys.

**Cure.** `lock` waits for the daemon, for 10 s at most. Having every host heed that file would keep a device locked after `cranny run` has stopped.
Passing the home's lock through `execve` would not cover a daemon with `--timeout`, which starts afresh in another process.

A daemon's process also serves commands just before its own has begun, and a `lock` then set no such file. That was found by reading, and has no test.
