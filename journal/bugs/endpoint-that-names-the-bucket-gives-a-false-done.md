# An endpoint that names the bucket gives a false `done`

**How it showed.** With the bucket's own address as the endpoint, a key that could do anything passed for a narrow one. After `done` it listed and fetched every object.

**Cause.** Each listing was the get of a missing object, and its 404 counted as a refusal.

**Fix.** Listings are also tried above the place that the URL names. A new store is refused such a URL. [What a trial believes](../what-a-trial-believes.md) has the options.

**Test.** [The case of this name](../../tests/cases/revoke/endpoint-that-names-the-bucket-gives-a-false-done.py), and [one for spaces that have such a URL](../../tests/cases/revoke/older-space-whose-endpoint-names-the-bucket-gives-a-false-done.py).
