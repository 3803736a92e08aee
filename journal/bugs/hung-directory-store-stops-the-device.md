# One hung directory store stopped the whole device

**Found by.** The tester of the connectors, a model.

**How it showed.** With two sound homes, `run` grew to 512 threads and saved nothing.

**Cause.** A request was given up, but its thread stayed in the system call, and all disk work shares one pool.

**Fix.** Each directory has 16 permits, which the threads themselves hold.

**Cost.** At most 16 requests work in one directory at once.

**Tests.** The case `hung-directory-store-stops-the-device`.
