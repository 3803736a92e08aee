# A put is believed without proof

**Found by.** A tester of the connectors, a model. A tester of the core, also a model, showed the last row.

| how it showed | cause | case |
|---|---|---|
| A gateway showed its page for a second during a film's upload through rclone. The film was called saved, and was lost. | rclone takes any 200 for a receipt. | `gateways-page-behind-rclone-is-called-saved` |
| One bit changed behind rclone, with the same result. | `rclone serve restic` compares no hash before 1.76. | `upload-that-is-spoiled-behind-rclone-is-called-saved` |
| A WebDAV server said 201 and kept 64 KiB. | The read-back failed only an answer of the same length. | `webdav-read-back-passes-a-cut-upload` |
| Saving 60 MB downloaded 63 MB in 13 s under a limit of 100 kB/s, and broke `rate=4`. | The read-back was sent from inside the back end. | `webdav-read-back-ignores-the-limits` |
| A stale WebDAV server changed one bit. | The read-back found nothing, and passed. | `upload-that-a-stale-server-spoils-is-called-saved` |
| A sole store's disk was away for one blob. | The place was looked at only before and after the upload. | `disk-that-drops-for-a-moment-loses-a-save` |

**Fix.** Each back end says what its acknowledgement proves (`Receipt`).

- On WebDAV, also over TLS, and through rclone, a save reads each piece back at once, under the limit on downloads. A spoiled or shortened one fails the put.
- Any other answer may be stale. The upload goes on, and before it is signed it waits for those blobs to show and reads them. It gives up 5 s after the store's bound. An interrupted upload keeps that list on the disk.
- The store's client reads other objects back once, through its pacer.
- On a sole store for content only that is no bucket, a save asks for each blob after its last look at the place.
- A slow put is no longer sent a second time where a put can harm the object that is there. On a line of 12 KiB/s, rclone sent a DELETE after each such put, and only the server's lock
  stopped it. The look before it also left `rclone serve webdav` serving half of the finished object, which failed every read-back.

| option | why not |
|---|---|
| Compare the length, with a HEAD | It misses a changed bit. |
| Wait for each piece to show | A drive can be 60 s stale. Each blob would hold its memory and its place on the link for that long. |
| Read all back at the end | Upload and download would not overlap, and a cut copy on one store of three would go unnoticed. |
| Ask a sole home for each large blob too | It was tried. Stores serve no ranges, so 96 MiB moved 296 MiB, and an upload that was stopped every 4 s never ended. [The directory](store-on-a-mount-point-takes-a-put-while-its-disk-is-away.md) guards those. |
| Fail a record that is not served at once | Stores may be stale, and other devices overwrite and delete some names. |

**Cost.** A save downloads what it uploads on WebDAV and through rclone, and goes no faster than `limit --down` there. It is signed only once a stale store shows it.
Behind a proxy that spoils downloads it stays queued. A put that the network drops waits for its time-out there. A sole store for content only gets one more request for each blob.

**What is left.** A sole home on WebDAV or behind rclone can still take a blob on a mount point. A record that a gateway keeps back passes if the very next get is the store's own "not found". A log entry is read back later in any case.
A move's copies count under the limit on moves without their first read-back. No read-back shows whether the server's disk has the object yet.
