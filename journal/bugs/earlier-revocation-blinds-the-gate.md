# An earlier revocation of a device let it pass the gate after a later one

- **Found by:** a tester of the admission gate. Testers are models.
- **How it showed:** a stolen laptop with a waiting request was let into another space after `done`, if it had
  once been taken out of some space, or if the sponsor had once revoked it and taken it back.
- **Cause:** what an invite's maker knew, and whose revocation it was, were both noted for a whole device.
- **Fix:** both are noted for each entry in each space.
- **Cost:** none. For a space that cannot be opened, only the device is known, as before.
- **Tests:** `earlier-revocation-blinds-the-gate` and `second-loss-passes-the-gate` in `tests/cases`.
