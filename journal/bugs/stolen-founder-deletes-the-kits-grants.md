# A stolen founder deletes the kit's grants

**Found by.** A model, reading the recorded limits.

**How it showed.** After `done`, the thief deleted the grant from which the kit starts. With no signpost printed and no admin left, the space was lost.

**Cause.** The kit learnt of later admins only from grants, which their issuer can always name.

**Fix.** The founder gets the start of a one-way chain from the kit's secret. For each new admin it puts a *guidepost* that lists them all, and forgets that link.
A kit that finds no trace reads the guideposts, and follows those admins' own grants.

**Cost.** One put on each home for each new admin.

**Tests.** The case of this name, and `the_kit_needs_no_signpost_to_pass_grants_that_a_stolen_founder_deleted`.

**Left.** A space that an earlier release founded [can have none](../what-no-store-prevents.md#a-reader-that-knows-only-the-thief). Nor do they tell of an admin that came after the founder last ran. Handing
links on would cover that, and was not built. So `revoke` still asks for a signpost.
