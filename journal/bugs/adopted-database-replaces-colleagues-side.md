# adopted-database-replaces-colleagues-side

**Found by.** The tester who tried to break the fixes for databases, a model.

**How it showed.** A new database passes for a colleague's, and replaces it on every device. Three people each make a
`leads.db`. Ana's program and Cy's leave their row in the log, so their main files have equal bytes. Ana's is saved, as
a conflict copy of Ben's. Cy then syncs for the first time. His main file is taken for Ana's version, and saved over it
with his log. Her copy is deleted everywhere, and only her log stays, under a name that fits no database. `attach` does
the same.

**Cause.** Each file was recognised by itself, and new databases often have equal main files.

**Fix.** An unrecorded database passes for a saved version only if its logs do too.

**Cost.** An adopted copy whose log has newer rows becomes a conflict, like any other adopted file that was edited.

**Tests.** In `tests/cases`: `adopted-database-replaces-colleagues-side`.
