# An ignored file that is moved back over a colleague's in a mount is published

**Found by.** A tester, a model.

**How it showed.** The user's ignored `site.env` hid a colleague's. He renamed it to `off.env` and back, and she got it as a conflict copy.

**Cause.** Once the path shows a document of the space, whatever replaces that is saved.

**Open.** No fix was tried. Editors also save by moving an ignored file over a document, so the mount would have to remember where this one came from.

**Test.** The open case of this name.
