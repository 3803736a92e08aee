# A new root certificate needs a restart

**How it showed.** A root that was added while `cranny run` was on never counted, and nothing said so.

**Cause.** The roots were read once.

**Fix.** They are read again when a certificate fails, at most every 2 s, and within the same handshake. Each kind of failure has a sentence and a cure.

**Test.** [The case of this name](../../tests/cases/stores/new-root-certificate-needs-a-restart.py), and [one for the sentences](../../tests/cases/stores/certificate-that-fails-is-not-explained.py).
