# `restore --at` deleted a file that it was not given

**Found by.** The tester of vaults and links and the tester of load and the tester of folders, models.

**How it showed.** A file outside the path vanished on every device, and the output did not name it. It was a renamed
conflict copy, or a file that a colleague had moved out and finished.

**Cause.** The restored version superseded every live version of its document, wherever that was.

**Fix.** A rewind supersedes only versions inside its scope. What has moved out stays, and its earlier state comes back
as a new document. Inside the scope, a file is moved back only if it is the sole heir, and the name that it leaves is
reported as removed.

**Cost.** A file that was moved out of a folder exists twice after that folder is restored.

**Tests.** The cases `restore-at-deletes-file-elsewhere`, `restore-at-deletes-another-file`,
`restore-of-folder-removes-file-outside-it`. `a_pair_from_an_earlier_release_goes_back_one_file_at_a_time`, and the
drawn runs of `tests/settling.rs`. `a_folder_returns_to_a_moment` expected the file outside to go, and now expects it to
stay.
