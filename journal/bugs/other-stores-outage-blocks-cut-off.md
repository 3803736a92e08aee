# `revoke --json` did not say where a device was cut off while another space was out

- **Found by:** the tester of the core, a model.
- **How it showed:** the laptop's keys were destroyed at once, and the only line said `pending`.
- **Cause:** JSON lines came only when the slowest space advanced. Each space's own line was for people only.
- **Fix:** when an outage has held one space behind for 3 s, the line is repeated with each space's stage. Its
  `state` stays that of the slowest: a space that cannot be read may have let the device in.
- **Cost:** a script can see the same `state` on more than one line.
- **Tests:** the case of this name.
