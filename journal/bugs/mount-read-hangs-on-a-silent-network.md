# A read hung for four minutes on a silent network

**Found by.** The tester of the mount, a model.

**How it showed.** `cat` got its error after 258 s.

**Cause.** The mount tried three times on top of the engine's tries, and the kernel asked twice.

**Fix.** Only a quick failure is tried again, and a fetch ends once no home store has answered for 20 s.

**Cost.** A read fails in a silence of over 40 s, which it used to outwait.

**Tests.** [`mount-read-hangs-on-a-silent-network`](../../tests/cases/mount/mount-read-hangs-on-a-silent-network.py).
