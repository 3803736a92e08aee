# restore-during-a-sync-hides-its-saves

**Found by.** The tester of the operator's tools, a model, by restoring the only store at each put of a save in turn.

**How it showed.** The store said 503 for a second during a `sync`, and came back with a backup. The file and its manifest were acknowledged
after that, and the writer said `SAFE`. Others saw nothing, with exit 0, until the writer ran again some seconds later.

**Cause.** The backup lacks the entries that this `sync` had put first, and readers stop at that gap. `put_outbox` in logs/publish.rs does not
look behind it after an outage, and a `sync` ends before the audit is due.

**Fix.** If a sole store has refused a request or been out since the last entry, the entry before the new one is read back, and any gap is
filled, before the new one counts as saved (`mend_log_before`).

**Cost.** One more get for each entry in that case, and a wait of S if it finds nothing.

**Tests.** The case of this name.
