# `recover --check` passed a kit that worked only with this device's login

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** with a credential for each device, the check said that the kit works. A new computer was refused.
- **Cause:** the check used the device's own logins.
- **Fix:** a device that has any tries the kit again without them, and fails if a login must be kept with it.
  At first it said so and exited 0, which a script took for a kit that works.
- **Cost:** a second reading of the grants on such a device.
- **Tests:** the case of this name.
