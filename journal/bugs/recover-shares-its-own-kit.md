# recover-shares-its-own-kit

**Found by.** The tester of the clients, a model.

**How it showed.** `recover` saved the kit's file for every member, if it lay in the folder.

**Cause.** Only `create` checked where the kit's file is.

**Fix.** `recover` refuses a kit's file in its folder. It does not search the folder for other copies.

**Cost.** A kit's file in the folder must be moved out first.

**Tests.** In `tests/cases`: `recover-shares-its-own-kit`.
