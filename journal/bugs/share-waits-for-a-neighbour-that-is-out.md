# `share` waits for a neighbour that is out

**Found by.** A tester of the changes to cards, a model.

**How it showed.** With one of three stores on a server out, `share` made no link until that store was back.

**Cause.** A link's credential had just begun to be tried on every other store of its server, and each had to answer.

**Fix.** If a neighbour is out, the last finding stands. For one with the same credential, that is what the space has recorded. For any other, each device notes its trial,
and makes the first when it syncs.

**Cost.** A credential that has begun to list on that neighbour unnoticed is handed out during the outage. Each device sends a few requests once for each such pair of stores, which a server may log as
refused. A neighbour that has been out since the device first heard of it is still awaited.

**Tests.** The case of this name and `share-waits-for-a-neighbour-with-another-login`. Each failed before its fix.
