# revocation-hides-a-wiped-store

**Found by.** The tester, a model, who tried to break the fix of `restored-store-is-never-refilled`.

**How it showed.** A store stayed without the kit's grants, the admin's share or log entries, with no warning. A
revocation had renewed its marker and blobs, or a second admin had, or its backup lacked only deletions and renames.
After the same had happened to each store, the kit was dead or the admin locked out.

**Cause.** A look asked only for the marker and for blobs.

**Fix.** It also asks a home store for eight log entries and eight grants, drawn anew, and for the admin's own share. A
record counts as missing if another home has it.

**Cost.** Up to 17 more small gets for each home store, at each look.

**Tests.** In `tests/cases`: `revocation-hides-a-wiped-store`, `second-admins-refill-hides-a-wiped-store`,
`backup-that-lacks-only-records-is-never-refilled`.
