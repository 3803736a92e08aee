# saves-queue-up-after-a-brief-outage

**Found by.** The tester of the fixes for restored stores, a model, by timing saves before and after those fixes.

**How it showed.** The only store was 4 s stale, and out for 5 s. Files that were saved once a second afterwards took up to 48 s to arrive, where they
had taken 5 s. With a 503 for one request in twenty and no outage, they took up to 28 s instead of 9 s. New with the fix for `restore-during-a-sync-hides-its-saves`.

**Cause.** `mend_log_before` in logs/rollback.rs looks for the entry before each one that is put, for 60 s after an outage and after any refusal. That entry
was put a moment ago, so a stale store says that it is absent, and the save sleeps for the whole bound. The outbox then drains by one manifest in each S.

**Fix.** It looks once for each outage, and not for a minute after it.

**Cost.** A manifest that follows a refusal can still wait S, so a stale store that refuses often stays slower than before.

**Tests.** The case of this name, which failed before the fix.
