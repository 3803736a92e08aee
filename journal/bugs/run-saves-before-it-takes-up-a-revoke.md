# `run` saved before it had taken up a `revoke`

**Found by.** The fixer of the remembered revocation, a model.

**How it showed.** `revoke` was typed beside `run` during an outage. When the stores came back, a file from after it went up under the lost
laptop's keys, in 2 runs of 3.

**Cause.** A space takes a request over only after a look at the news, and the queued save raced that look.

**Fix.** A write's clearance includes the devices that remembered requests stand for. It waits until they are out, or those requests are
refused. Recording the request with no look was rejected, since the look is what keeps the last admin in.

**Cost.** None.

**Tests.** The case of this name.
