# A third relay can stay (open)

**Found by.** A model, when an unrelated request moved the simulator's random numbers.

**How it showed.** With 25 devices and every answer as stale as it may be, 2 of 12 seeds had a third relay for over 15 s, and one until the probe ended 30 s later. No save was late for it. It costs one more device's sweeps.

**Cause.** Not traced. By reading, two rivals put the same board, and the one that should yield can keep reading only its own.

**Test.** `resting_devices_replace_dead_relays_in_time_beside_a_silent_home` demanded exactly two relays before it killed them. It now allows a third, and demands that all are killed.
