# A restored marker stopped the folder for a download

**Found by.** A tester, a model.

**How it showed.** A backup program put an older marker back during a large download. Nothing was saved until that had ended.

**Cause.** A folder of another age is adopted only once no job runs, and nothing ended the jobs.

**Fix.** They now end as they do at a pause, and begin again after the adoption.

**Cost.** None: transfers go on from where they were.

**Tests.** The case of this name.
