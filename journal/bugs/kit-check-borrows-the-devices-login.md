# `recover --check` passed a kit that worked only with this device's login

**Found by.** Testers, which are models: that of the operator's tools, and with two stores that of revocation, logins and the recovery kit.

**How it showed.** A store had a login for each device, and the check said that the kit works. A new computer was refused. In a space of two
stores it then asked whether that one was gone for good.

**Cause.** The check used the device's own logins. The first fix repeated only `try_kit` without them, which reads, and for that one home of two is
enough. `try_kits_homes` needs both.

**Fix.** A device that has logins repeats both tests without them, and fails if a login must be kept with the kit. At first it said so and exited 0,
which a script took for a kit that works. `recover` also tells a store that refuses the device from one that does not answer, and names `store login`.

**Cost.** On such a device the check reads the grants twice, and makes a few more requests.

**Tests.** The cases `kit-check-borrows-the-devices-login` and `kit-check-borrows-a-login-for-writing`.
