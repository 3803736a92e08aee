# `cranny serve` stopped over its log, its output or broken puts

**Found by.** The tester of the connectors, a model.

**How it showed.** On a full disk it hung up on every request with `--log`, which kept a cut-off pending, and panicked if it could not print its URL. Puts whose senders had lost their network used up its descriptors.

**Cause.** A failed write of a log line failed the request, `println!` panics, and a body had no time limit.

**Fix.** It serves on, and says once that lines are lost. Only the lab's labelled requests are never served unrecorded. A body that stalls for 90 s is dropped.

**Cost.** The log has gaps while its disk is full.

**Tests.** The cases `served-log-on-a-full-disk-stops-the-store`, `serve-panics-if-it-cannot-print` and `serve-keeps-broken-off-puts-for-ever`.
