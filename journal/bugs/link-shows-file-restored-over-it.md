# link-shows-file-restored-over-it

**Found by.** The tester of the clients, a model.

**How it showed.** `restore --at` of a folder makes a link show another, private document that once had the shared
file's name. Ana moves her draft from `public` to `private`, writes a new, redacted `public/report.txt`, and shares
that. Later Ben, who knows of no link, restores `public` to an earlier time. The draft comes back as a new version of
the shared document, so the outsider reads it.

**Cause.** past/rewind.rs an empty base is extended with the newer document's version.

**Fix.** It is open. No fix has been tried.

**Tests.** In `tests/cases`: `link-shows-file-restored-over-it`, which is expected to fail.
