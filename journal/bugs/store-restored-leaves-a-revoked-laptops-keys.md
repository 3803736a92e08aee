# `store restored` left a revoked laptop's keys in the stores

- **Found by:** a model, as a tester of the operator's tools.
- **How it showed:** Two of three stores went back in turn, and an admin that had slept through a revocation ran `store restored` after each. It exited 0 twice. The stolen disk then fetched its keys, and opened its titles.
- **Cause:** A sweep asked only for the shares of devices that this admin had cut off itself.
- **Options:** Every look could ask for every revoked device's shares. That is a get for each such device and home at each `sync`, for a case that a count or a marker shows anyway.
- **Fix:** On a store that is known to have gone back, or that shows an emptied epoch, an admin asks for the shares of every revoked device. One that is served begins a cut-off.
- **Cost:** One get for each revoked device's pickup, in each such sweep.
- **Test:** The case `store-restored-leaves-a-revoked-laptops-keys-in-the-stores`.
