# A gateway's empty answer is taken for a listing

**How it showed.** One empty 200 during a revocation marked the credential as one that lists, and `done` waited for its cancellation.

**Cause.** Any answer but a refusal counted as a yes.

**Fix.** A yes needs an object's name, a multistatus or S3's own listing. [What a trial believes](../what-a-trial-believes.md) has the options.

**Test.** [The case of this name](../../tests/cases/credentials/gateways-empty-answer-is-taken-for-a-listing.py).
