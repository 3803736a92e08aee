# restore-during-an-upload-leaves-a-hole

**Found by.** A model that tried the lead that an upload trusts old acknowledgements.

**How it showed.** The only store went back to a backup while a large upload sat out the outage. The writer said `SAFE`, and
no other device could read the file.

**Cause.** An upload that is resumed asks whether the stores still have its blobs. One that waited and went on did not.

**Fix.** After an outage that it has sat out, an upload asks for the four blobs that were acknowledged last before it
(`blobs/receipts.rs`). If one is gone the attempt ends, and the next asks for every blob.

**Cost.** A few gets after each outage. A restore that fails no put is still not noticed by the writer.

**Tests.** In `tests/cases`: `restore-during-an-upload-leaves-a-hole`.
