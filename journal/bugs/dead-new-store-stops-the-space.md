# A store that died while it was being added stopped the admin for good

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** the change of keys needed both stores, and `store destroyed` knew no store at that URL.
- **Cause:** the `store` commands knew only the stores of committed epochs.
- **Fix:** they also know those that this device is still adding.
- **Later:** [the kit](kit-does-without-a-store-that-died-as-it-was-added.md) had the same bug.
- **Cost:** None known.
- **Tests:** the case of this name.
