# unanswered-login-is-kept

**Found by.** The tester of the operator's tools, a model, by reading `store login`.

**How it showed.** `store login` asked whether to take a credential that can list, and the terminal was closed. The device kept the credential. It was
revoked before its next sync, and `done` came while the password on its disk listed the store. Ctrl-C and a no both put the earlier login back.

**Cause.** `login` in commands/store/credentials.rs writes the credential to the device file before `vet` asks, and takes it back only if `vet` returns.
The admins are told only after the yes.

**Fix.** `Device::try_own_credential` keeps the credential in memory while it is vetted, and writes it only after the yes, once the admins can know of it.
A command that is dropped inside `cranny run` ends the trial too.

**Cost.** None.

**Tests.** The case of this name, which failed before the fix.
