# probe-accepts-size-limit

**Found by.** The tester of the connectors, a model.

**How it showed.** `store check` passed a proxy that refused objects over 1 MB, and an S3 server that said
`EntityTooLarge`.

**Cause.** The large put was tried only behind a `Server` header, and only 413 counted.

**Fix.** It is tried on every web store. Any refusal of it counts while a small put is taken, except no room and
throttling.

**Cost.** Each probe of a plain store uploads 9 MB.

**Tests.** In `tests/cases`: `probe-accepts-size-limit`.
