# `unshare` of a deleted file misses its folder's link

**Found by.** The tester of stores, a model.

**How it showed.** A file was moved out of a shared folder and deleted. `unshare` said `done`, and the folder's link still gave it. It also said so beside a link to a copy, if the file had a link of its own.

**Cause.** It looked for other links only through what the path has now, and passed over copies once it had ended a link.

**Fix.** It also looks through the files whose links it has just ended, and counts copies in both cases.

**Cost.** With two links to the same bytes, the first `unshare` ends its link and exits 1.

**Tests.** The case of this name, and `unshare-misses-the-link-to-a-copy`. Both failed before the fix.
