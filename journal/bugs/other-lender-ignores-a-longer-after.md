# A second lender ignored a longer `--after`

**Found by.** The tester of the operator's tools, a model.

**How it showed.** After `lender on --after 1d` on one lender, the other vaulted a file of half a minute.

**Cause.** The age was only on each lender's disk.

**Fix.** `lender on` publishes it as a remark, and every lender goes by the latest.

**Cost.** One manifest for each `lender on`. A lender of an earlier release keeps its own age.

**Tests.** The case `other-lender-ignores-a-longer-after`.
