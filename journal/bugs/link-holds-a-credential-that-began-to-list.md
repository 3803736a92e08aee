# link-holds-a-credential-that-began-to-list

**Found by.** The tester of cards and links, a model.

**How it showed.** `share` printed a login that had gained the right to list. With a login for each device, it printed a link with no credential, which never
opened.

**Cause.** Links went by the last probe's findings, and never tried the credential that they hand out.

**Fix.** `may_hand_out` tries the shared credential itself for getting, listing and undeleting, before any link is made or printed again. An update is still
put, so that a redaction takes effect.

**Cost.** The trials, at each `share`: about 20 requests on S3.

**Tests.** The case of this name and `share-prints-a-dead-link-with-logins-per-device`, which failed before the fix.
