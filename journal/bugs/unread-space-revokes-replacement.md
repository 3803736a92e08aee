# A remembered name revoked the lost device's replacement

- **Found by:** the tester of the core, a model.
- **How it showed:** `revoke laptop` waited for a space whose store was out. A new `laptop` joined another space
  and was revoked, and the lost one stayed in.
- **Cause:** a name that matched no earlier device fell back on later ones, although a space was unread.
- **Fix:** it falls back only once every space has been read.
- **Cost:** a remembered name of a device that this one had not heard of waits for all its spaces, unless
  `--space` narrows them.
- **Tests:** the case of this name.
