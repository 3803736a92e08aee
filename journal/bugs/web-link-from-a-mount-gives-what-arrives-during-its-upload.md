# A folder's web link from a mount gave what arrived during its upload

**Found by.** A tester, a model.

**How it showed.** While `share --web` waited for a scan to go out, a colleague saved a list of sources in that folder. The link had it.

**Cause.** The folder was listed only after the mount's changes were saved.

**Fix.** It is also listed before. `share` refuses if a colleague's version came in between.

**Test.** [`web-link-from-a-mount-gives-what-arrives-during-its-upload`](../../tests/cases/links/web-link-from-a-mount-gives-what-arrives-during-its-upload.py).
