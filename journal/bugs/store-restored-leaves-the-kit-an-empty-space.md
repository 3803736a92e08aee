# A command that writes first after a restore leaves the kit an empty space

**Found by.** The tester of the operator's tools, a model. With `store restored` it is new since 0.3.0, and with `invite` that release has it too.

**How it showed.** The stores went back to before a change of keys, and the admin ran `store restored` as the manual says. It exited 0, `status` had no warning, and
`recover --check` passed. The kit then recovered an empty folder with exit 0, and nobody could join.

**Cause.** The command's word to the other devices went at the end of a log that the stores had lost, so the look at that end found nothing amiss. Three things should have caught the gap.

- The refill put back the entries that the device had. The epoch's first was archived, and it was skipped in silence, as it was when a colleague reported a gap.
- A new entry is read back with the one before it, but only by the audit of a running device. A command's read-back left that look out.
- A writer that synced first put back the end of the admin's log, and told nobody of the entry that it lacked.

**Fix.** Each path that meets an entry which cannot be put back has the admin change the keys and write a closing, and a refill is not over before that. The look at the entry before is part of every read-back.
A device that is no admin reports such a gap, which takes format 3.

**Cost.** One more get from each home store in a command that follows a save.

**Tests.** The case of this name, `invite-after-a-restore-leaves-the-kit-an-empty-space` and `writer-that-syncs-first-leaves-the-kit-an-empty-space`. All fail without the fix.
