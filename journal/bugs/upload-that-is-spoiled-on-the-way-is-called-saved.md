# An upload that is spoiled on the way is called saved

**How it showed.** One bit changed on the way to a sole store. The author saw `SAFE`, and a colleague found no good copy.

**Cause.** No put had a checksum.

**Fix.** S3 and plain stores are sent one, and WebDAV with no TLS is read back. [Checksums on puts](../checksums-on-puts.md) has the options and the cost.

**Test.** [The case of this name](../../tests/cases/folder/upload-that-is-spoiled-on-the-way-is-called-saved.py).
