# queued-save-counts-too-soon

**Found by.** The tester of the gates for blobs, a model.

**How it showed.** `run` called a queued save `in-sync` for ten seconds while no store had its blobs. Another counted with one copy of three.

**Cause.** The manifest is published before its blobs are asked for, and one copy satisfies that look.

**Fix.** None yet. Commit 14a9e215 passes both cases, but fails two scripts in `rates.rs`, probably through its extra gets.

**Tests.** `run-calls-a-queued-save-saved-before-asking` and `queued-save-is-left-with-one-copy`, which are expected to fail.
