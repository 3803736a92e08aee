# A colleague's touch undid a `chmod`

**Found by.** The tester of folders, a model.

**How it showed.** `sync` saved mode 600, and then set the file back to 644.

**Cause.** Versions with equal paths and bytes were never merged, so the first one's permissions won.

**Fix.** Permissions count as a difference, and are merged.

**Cost.** None.

**Tests.** The case `concurrent-touch-reverts-chmod`. `a_change_of_permissions_outlasts_a_colleagues_touch`.
