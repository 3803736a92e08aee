# A store says why it refuses, and the credential is blamed

**How it showed.** An archived object, a disabled KMS key and a server that takes only Digest logins gave "refused the credential" or a bare status.

**Cause.** Every unknown 403 counted as a refusal of the credential, which is also the proof that one is cancelled. Other codes were dropped.

**Fix.** Only a code about a key, a signature or a session blames the credential. Any other is a new kind of failure, `Rejected`, with the store's code and message. Words in that which could be a name or a secret are left out.

**Test.** [The case of this name](../../tests/cases/credentials/store-says-why-it-refuses-and-the-credential-is-blamed.py).
