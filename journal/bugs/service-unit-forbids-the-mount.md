# The service's unit forbade the mount

**Found by.** The tester of guards, a model.

**How it showed.** `mount` failed with "Operation not permitted".

**Cause.** `NoNewPrivileges=yes` disarms `fusermount3`, which is set-user-id.

**Fix.** The unit no longer has that line.

**Cost.** The service may start set-user-id programs, as `cranny run` in a terminal may. A unit that was written earlier has to be written again.

**Tests.** The case of this name, with a stand-in for systemd.
