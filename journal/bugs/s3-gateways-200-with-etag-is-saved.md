# s3-gateways-200-with-etag-is-saved

**Found by.** The tester of the core, a model, while trying to break the fix of `gateways-200-to-a-put-is-saved`.

**How it showed.** A filter before MinIO kept back a put, and answered 200 with JSON and a weak ETag. The write was
called saved.

**Cause.** Any 200 with an ETag that was no HTML page passed for S3's.

**Fix.** Only an empty answer with a strong ETag does.

**Cost.** A server that answers a put with a body or a weak ETag cannot be a store.

**Tests.** In `tests/cases`: `s3-gateways-200-with-etag-is-saved`.
