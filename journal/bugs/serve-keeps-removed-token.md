# serve-keeps-removed-token

**Found by.** The tester of the connectors, a model.

**How it showed.** After the token file was saved with one Latin-1 letter in a remark, a removed token worked for good.

**Cause.** A failure to read the file was dropped, and the old list kept.

**Fix.** The file is read in any encoding. While it cannot be read, its tokens are refused, and the server says so.

**Cost.** Every device is refused while the file cannot be read.

**Tests.** In `tests/cases`: `serve-keeps-removed-token`.
