# `rm -rf` in a mount deleted much of a repository past the brake

**Found by.** The tester of the mount, a model.

**How it showed.** From 4,606 to 9,071 of 12,000 objects were gone for everyone, and `deletions --undo` brought back only the rest.

**Cause.** Deletions in a repository passed as housekeeping until its folder was gone, which is last.

**Fix.** No deletion in a repository goes while another there has not rested.

**Cost.** Git's housekeeping is saved only once it has ended.

**Tests.** [`mount-deletes-a-repository-past-the-brake`](../../tests/cases/mount/mount-deletes-a-repository-past-the-brake.py).
