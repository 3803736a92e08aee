# A gateway's empty answers pass for objects

**Found by.** A tester of the core, a model.

**How it showed.** A gateway answered some names with an empty 200, and passed the witness on. A sound store's staleness bound rose from 0 to 32 s for good. A sleeper took a deleted marker for a live one, and saved under the old keys.

**Cause.** [Twelve empty answers and the witness](move-stalls-after-a-gateways-empty-200.md) were taken as proof of an empty object.

**Fix.** Stores send `ETag`, `Last-Modified` or `Cache-Control` with each object. If the latest object came with one of them, an empty answer with none is an outage.

**Other option.** Calling every empty answer an outage would let a thief stop a space for good with one empty put. A thief cannot choose the headers.

**Cost.** None. A gateway that sends such a header with its empty answers still has only the twelve tries against it.

**Tests.** The case of this name, `sleeper-saves-under-old-keys-behind-a-flapping-gateway`, and `an_empty_answer_is_an_object_only_if_it_comes_as_the_stores_objects_do`.
