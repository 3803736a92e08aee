# A colon in an S3 key sends the secret in the URL

**How it showed.** The login failed, and the secret or its end was sent as a session token, in the query.

**Cause.** Key, secret and session were joined with colons, and split again in four places.

**Fix.** One type reads and writes that line. If the key or the secret has a colon, the line begins with one and its parts are escaped. No stored line begins so, and those without such a colon are unchanged. In a typed URL, all that follows the key is the secret.

**Test.** [The case of this name](../../tests/cases/stores/colon-in-an-s3-key-sends-the-secret-in-the-url.py).
