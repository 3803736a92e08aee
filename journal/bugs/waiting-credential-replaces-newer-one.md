# A credential that had timed out replaced another admin's newer one

- **Found by:** the tester of the core, a model.
- **How it showed:** a `store credential` was only remembered. Another admin set a third credential and cancelled the
  rest. The first admin's next `sync` gave the whole space its cancelled one.
- **Cause:** where both sides had changed the credential, the waiting change won.
- **Fix:** it yields whenever the store's credential has changed since it was asked for.
- **Cost:** A waiting credential that has yielded must be given again, if it is still wanted.
- **Tests:** the case of this name.
