# One silent store made `revoke` forget its request

- **Found by:** the tester of revocation and membership, a model.
- **How it showed:** Stopped in its first 20 s, it had recorded nothing, and said that nothing was lost.
- **Cause:** Before it remembered the request, it asked each home in turn whether the other admin still had
  keys.
- **Fix:** Where the command line says yes, the request is written before anything waits, and withdrawn if it
  is refused. The homes are asked at once, for 3 s at most.
- **Cost:** One more write of the device file.
- **Tests:** `tests/cases/revoke/silent-store-loses-revoke.py`.
