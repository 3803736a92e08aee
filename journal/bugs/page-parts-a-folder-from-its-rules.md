# The page parted a folder from its ignore rules

**Found by.** A model that tested the page's edits.

**How it showed.** A folder's `.crannyignore` kept recordings private. Its user renamed the folder on her own page, and her next recording in it reached a colleague.
"Upload a folder" skipped the rule file as litter, and uploaded what it named.

**Cause.** A move by request changes only the catalogue, which holds no rule files. An upload asked only the rules that the space's folder had already.

**Options.** Moving the directory on the disk would make a second way to rename, with its own races against the watcher. Applying an upload's rules would keep
those files back once, and the next file in that folder would go out.

**Fix.** Both are refused, and the message says to use the file manager.

**Cost.** Such a folder cannot be uploaded from a phone as a whole. A colleague's rename still leaves the rules behind, which is a known issue.

**Test.** `crates/page/tests/edits.test.js`: "the page parts no folder from its ignore rules".
