# A bucket at Garage's quota never cuts off

**How it showed.** `revoke` stayed `pending`, and blamed the credential. So it did on any store that failed puts in words that were not known to mean "full".

**Cause.** The trial of undeleting did without its put only on a full store. Garage says `AccessDenied`, and names its quota only in the message.

**Fix.** After a real deletion the trial does without any put that fails. Both of Garage's quotas count as full. [What a trial believes](../what-a-trial-believes.md) has the options.

**Test.** [The case of this name](../../tests/cases/revoke/bucket-at-garages-quota-never-cuts-off.py), and [one for other failures](../../tests/cases/revoke/store-that-fails-every-put-never-cuts-off.py).
