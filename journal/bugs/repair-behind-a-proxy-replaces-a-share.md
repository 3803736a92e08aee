# A repair behind a proxy replaces a sound share

**Found by.** A model, while it looked for other readers that take [a record that does not open](../unreadable-records.md) for an absent one.

**How it showed.** A proxy before one of three stores answered each download with a line of text. `check --repair` overwrote a colleague's share there, and exited 0.

**Cause.** The text was neither a share nor a parity, so the share counted as lost. The parity that replaced it could not be read back, and so never got its key.

**Fix.** Such an answer goes through `Reach::read_small`. So does the keepsake of a store that is in use. The grants and commits of format 1 get the trials of today's.

**Test.** [The case](../../tests/cases/stores/repair-behind-a-proxy-replaces-a-sound-share.py). The keepsake and format 1 have none of their own.
