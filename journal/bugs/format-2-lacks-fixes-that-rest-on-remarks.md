# A space of format 2 lacked the fixes that rest on remarks

**Found by.** The tester of upgrades, a model.

**How it showed.** In a space that 0.2.0 founded, with every device updated:

- devices kept 0.3.0's false `done`, since no full look was awaited or made;
- colleagues showed `done` after an admin's `store restored`;
- a restored inviter let a stranger in by a used invite;
- a writer saved for a revoked admin that a restore had let back in;
- a later admin, and the kit, missed saves behind an erased entry, and said `done`.

**Cause.** Each fix tells the other devices in a remark. Programs of format 2 cannot parse one, so each fix was switched off there.

**Fix.** One place, where a manifest is made, wraps those kinds in holdings, which 0.2.0 and 0.3.0 keep and archive. A plain new path
would have shown in their `exposure` as a followed folder. So each piece is a note that they know, on a store that no space has.
That an invite is spent is a signed remark, so format 2 has an unsigned kind for it, which can only close the invite.
Keeping each finding on one device was the other choice, and would have left the others' `done` false.

**Cost.** A remark takes about four times its size, and holdings are never forgotten. Older programs check no role, so a demoted
admin's word counts [if they archive it](demoted-admins-wrapped-word-counts.md). As in format 3, updated devices show `cut off` until an updated admin has made its look.
Signed remarks still need `cranny upgrade`: [the list](../../docs/design/security.md#other-gaps).

**Tests.** The cases `format-2-*`. `format-2-remarks-are-passed-over-by-earlier-releases` runs both earlier releases beside this one.
