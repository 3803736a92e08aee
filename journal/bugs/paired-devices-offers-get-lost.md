# A paired device's offers were lost, or held it up

**Found by.** The tester of the operator's tools, a model.

**How it showed.** A later space never arrived after its credential was replaced, or after the first space had moved. A dead offer failed
every `sync`. One silent home made each take 20 s.

**Cause.** An offer was made once and its letter put once. One offer's failure ended the pass. The mailbox waited for every store.

**Fix.** An offer is made anew when its homes change, and a letter is put again if the homes do not serve it. A failed offer is a warning.
The mailbox waits one second beyond a majority.

**Cost.** One more read at each look for offers, while this device has one open.

**Tests.** `dead-offer-fails-every-sync-of-a-paired-device`, `store-change-loses-a-paired-devices-offer` and
`paired-devices-sync-waits-for-a-silent-home`.
