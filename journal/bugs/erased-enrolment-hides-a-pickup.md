# A device whose papers are erased cannot be cut off

**Found by.** The simulator, against a thief. It is a stated limit.

**How it shows.** It is revoked with its sponsor, and nobody can name its pickup. So a copy of its disk still opens, and shows the titles that it had. It gets
no new key, and after `done` its old ones open nothing.

**What has shrunk.** One admin that has read the papers is enough, since it [publishes them for another](admins-wait-for-each-other.md) that waits for them.

**What no protocol avoids.** The admin that lets a device in has its papers on disk, and puts them in letters that only each other admin and the kit can name. So they are gone only if that admin is
stolen too, or is lost while the stores lose those letters. Putting tickets in the chain was weighed, and not built: a stolen admin signs that record, and can seal
a false ticket into it, which nobody can tell from one whose shares are deleted. It would help only where the record had been read and the papers had not, and every earlier release would stop at the new record.

**Tests.** `admins_that_all_lack_a_devices_papers_go_on_without_it` reaches this state. The checkers count it under `ErasedRecord`.
