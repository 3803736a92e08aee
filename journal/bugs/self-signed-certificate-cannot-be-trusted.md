# A self-signed certificate cannot be trusted

**How it showed.** A certificate from `openssl req -x509` was refused although `SSL_CERT_FILE` named it.

**Cause.** openssl marks it as an authority's, and the library takes no such certificate for a server's.

**Fix.** It is accepted if it is itself among the roots, byte for byte, and has the right name and dates. A trusted authority could sign itself any certificate, so that trusts nobody new.

**Test.** [The case of this name](../../tests/cases/stores/self-signed-certificate-cannot-be-trusted.py), and [one for wrong names and dates](../../tests/cases/stores/certificate-that-fails-is-not-explained.py).
