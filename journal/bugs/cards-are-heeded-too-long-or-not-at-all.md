# Admins heeded the wrong cards

**Found by.** The testers of cards and of known issues, both models.

**How it showed.** A new admin heeded a card that was cancelled 40 days before. Eight such cards hid the ninth from the kit. One that `travel` had ended was heeded for good. A later admin heard only the last of two.

**Cause.** Each admin counted the 14 days alone, ended cards took the places of standing ones, leaving began no count, and all cards shared one alarm.

**Fix.** Admins publish that a card has lapsed. Standing and ended cards have 64 places each. An entry that has left ends its cards. Each card leaves a copy of its plea under its device's name.

**Cost.** An admin that is newer than a card makes one more get for it on each home, at each `sync` and hourly.

**Tests.** The cases `new-admin-heeds-a-long-cancelled-card`, `cancelled-cards-hide-the-ninth-from-the-kit`, `card-that-travel-ended-is-heeded-for-ever` and `newer-admin-hears-only-the-last-card`.
