# Files in a mount escaped their ignore rules

**Found by.** The tester of clients and connectors, a model, by reading.

**How it showed.** A queued file was sent although a rule had come for it. Renaming a folder sent what its own rules kept back.

**Cause.** A verdict was never asked for again. Rule files lie in the space's folder, and do not move with the mount's.

**Fix.** The rules are asked again at the signing. Such a rename gives `EPERM` until the new name has rules too. Moving the rule file would put that name on the
disk in plain text.

**Cost.** That one kind of rename takes a second step.

**Tests.** [`mounts-files-escape-their-rules`](../../tests/cases/mount/mounts-files-escape-their-rules.py).
