# Telling a card what it cannot reach

A card knew only its sheets, so it exited 0 over keys that it had never heard of. Its log was also readable by every older backup.
Stored structs cannot change, and printed cards must go on working.

| problem | option | outcome |
|---|---|---|
| unknown keys | a warning on the device | The holder never sees it, and the card still exits 0. |
| | a new flaw in the sheet | Release 0.3.0 could not decode that sheet, and would not even delete the keys that it names. An abandoned space has no sheet. |
| | keep the abandoned tickets, and hand them to the next card | The device would keep the stores' addresses, which `travel` is there to remove. |
| | **a record of its own, with the 16-bit trace** | 0.3.0 sees a gap, deletes what it knows and says `pending`. |
| old backups | a new card after each passphrase | The paper is elsewhere, by design. |
| | wrap every record to the card | 0.3.0 could use no card of a newer device. |
| | **fork the chain at a new passphrase** | Only those logs are closed to 0.3.0. The secret is X25519's, as for tickets, since a stub has no hybrid key. |

The first plan ended the old chain at the fork. But someone who forgets a passphrase may restore the earlier backup and join again, and the card must hear of that.
So the log is a tree. Each chain has its own range of positions, which keeps their receipts apart.

The device's new notes lie in the stub's map of spaces, under ids that no space has. A new part in the device file would have made 0.3.0 call the home damaged.
