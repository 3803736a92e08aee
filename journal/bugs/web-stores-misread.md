# web-stores-misread

**Found by.** The tester of the connectors, a model. These were leads from reading.

**How it showed.** Four small ones, none seen in use. Any host under `amazonaws.com` got S3's staleness bound of 0 s.
`s3://HOST:PORT/BUCKET` went to Amazon. A `Retry-After` date was read by the device's clock. A server was free to
compress objects.

**Cause.** Each took a common case for the only one.

**Fix.** Only S3's own host names count. Such a URL is refused with the right form. The date is compared with the
answer's own. Requests ask for `identity`.

**Cost.** Another host under `amazonaws.com` gets the default bound, so its revocations wait longer.

**Tests.** `a_server_that_amazon_only_hosts_is_not_taken_for_s3`, `a_server_in_the_buckets_place_is_not_sent_to_amazon`,
`a_wrong_clock_does_not_lengthen_a_pause`. The header has no test.
