# A second account cannot write to a shared directory

**Found by.** A tester of the connectors, a model.

**How it showed.** In a directory that his group may write to, a colleague got "Permission denied".

**Cause.** The first device made `.cranny-tmp` under its own umask.

**Fix.** A folder that the store makes gets the group and the rights of its root, if others may write there. The account that owns an older one mends it at its next put.

**Cost.** None. Objects are still made under the umask, so under 077 no colleague can read them.

**Test.** The case of this name.
