# SeaweedFS without its filer says that the keys are gone

**Found by.** A tester of the connectors, a model.

**How it showed.** `sync` exited 1, and sent its user for a new invite.

**Cause.** In a bucket whose versioning is suspended, the gateway tries its dead filer for 13 s and then says `NoSuchKey`.

**Fix.** That answer is an outage if it names SeaweedFS and took over 10 s. Asking for the witness after every absence would double the polls, and needs a put on a store that may be full.

**Cost.** None. A proxy that hides the name of the server hides this too.

**Test.** The case of this name.
