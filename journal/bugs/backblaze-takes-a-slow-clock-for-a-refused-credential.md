# A slow clock passes for a refused credential on Backblaze

**Found by.** A tester of the connectors, a model.

**How it showed.** With a clock two hours slow nothing synced, and the key was blamed.

**Cause.** Backblaze answers an expired signature with 401 `UnauthorizedAccess`, as its users report. Only 400 and 403 led to a new signature.

**Fix.** That answer now does too. It was tried against a mock only.

**Cost.** None.

**Test.** The case of this name.
