# `share` waits for a neighbour that is out

**Found by.** A tester of the changes to cards, a model.

**How it showed.** With one of three stores on a server out, `share` made no link until that store was back.

**Cause.** A link's credential had just begun to be tried on every other store of its server, and each had to answer.

**Fix.** If a neighbour has the same credential and is out, what the space has recorded of it and this device's last finding stand.

**Cost.** A credential that has begun to list on that neighbour unnoticed is handed out during the outage. A neighbour with another credential is still awaited,
since nothing says what the link's could do there.

**Test.** The case of this name, which failed before the fix.
