# gateways-200-to-a-put-is-saved

**Found by.** The tester of the connectors, a model.

**How it showed.** An upload filter answered one WebDAV put with its own 200. The write was called saved, and was in no
store.

**Cause.** The doubt was settled by fetching the known object, which says nothing of the put.

**Fix.** A put with a doubtful answer is read back and compared, for up to 3 s. A 201 with JSON or XML is doubtful too.

**Cost.** A server that answers puts with 200 is asked for each such object once. If it is staler than 3 s, the put may
fail and be made again.

**Tests.** In `tests/cases`: `gateways-200-to-a-put-is-saved`. Also `gateway-answers-wrongly-once`.
In `crates/store/tests`: `a_put_that_is_answered_created_with_a_notice_counts_only_if_it_is_there`.
