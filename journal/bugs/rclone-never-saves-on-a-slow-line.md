# Through rclone a file was never saved on a slow line

**Found by.** The tester of the connectors, a model.

**How it showed.** At 12 KiB/s a file of 500 kB was sent again and again.

**Cause.** Each request had 20 s and 32 KiB/s, whatever the line.

**Fix.** Each time-out quarters the speed that is asked for, down to 2 KiB/s, and a quick put restores it. Progress cannot be watched, since rclone takes the bytes before it sends them.

The first put was then still sent twice, which took 96 s of the case's 100, so it failed now and then in CI. That was first blamed on a change that repeats large pieces, until the
earlier build proved to send as much. Now, until a put has been quick, the first MiB of each may move at 8 KiB/s.

**Cost.** A run's first silent put is waited for up to 96 s longer. A large first put on a slow line is still sent twice. After an outage, a silent request is waited for longer.

**Tests.** The case `rclone-never-saves-on-a-slow-line`.
