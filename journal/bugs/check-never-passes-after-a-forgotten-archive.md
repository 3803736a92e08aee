# check-never-passes-after-a-forgotten-archive

**Found by.** A model, while fixing forgotten-archive-hides-all-later-saves. The tester of the engine's last fixes, a model, repeated it.

**How it showed.** After a backup, a colleague saved a file, and the admin changed a role. Then she and the store went back to the backup. Every file came back, but his `check`
went on missing one record, and his `travel` refused. Both sent him to `check --repair` on an admin, which found nothing. His `check` passed after her `compact`.

**Cause.** From the code, not from a fix. His device still counts the forgotten closing's pages as the archive's (`page_uploads`). The admin has given that archive up, and
so does not look for them.

**Fix.** A colleague [publishes again](../what-a-restore-forgets.md#saves-that-only-a-lost-closing-held) what only that closing held, and then does without it.

**Tests.** The case of this name.
