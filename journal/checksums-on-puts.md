# Checksums on puts

One bit that changed between a device and a sole store over plain HTTP was stored, and the file was called saved. Only a reader found out.

| store | check | other options |
|---|---|---|
| S3 | `Content-MD5`, signed | The receipt's ETag is no MD5 under KMS. `x-amz-checksum-crc32` is nearly free, but users of Backblaze report such headers refused, and a store that ignores one checks nothing. It takes a trial for each store, [which came later](#crc32-where-it-is-checked). |
| plain | `Cranny-Digest`, a BLAKE3 hash | The standard `Content-Digest` has no BLAKE3, which the protocol already needs. An older server ignores the header. |
| WebDAV over `http://` | one get after the put | The protocol has no checksum that servers verify. |
| WebDAV over TLS | none | TLS covers the way as far as the server's front. |
| rclone | rclone's own | |

A refused put has had no effect, so it is sent again. MinIO says `BadDigest`, and Garage `InvalidDigest`.

A WebDAV put fails only if what is served has its length and more than half of its bytes, and still differs. Demanding the same bytes would fail puts on a stale store, and to names that
several devices write. Sealed objects that differ at all differ almost everywhere. So a stale store, or a get that fails, leaves that put unchecked.

A web page sends no checksum. It saves no files, and every existing CORS rule and older `cranny serve` would refuse the header, which would stop cards.

## Cost

`cranny sync` of one file of 512 MiB to one store on loopback. These are development builds, whose libraries are optimised, on a machine with three times more work than cores. Old and new ran in turn.

| store | user time before, s | after | wall time before, s | after |
|---|---|---|---|---|
| MinIO | 0.74, 0.82, 0.85 | 2.17, 2.05, 2.22 | 2.0, 1.3, 1.9 | 2.4, 2.1, 2.5 |
| `cranny serve` | 0.87, 0.84, 0.89 | 1.01, 0.97, 0.93 | 2.1, 1.6, 1.3 | 1.8, 1.7, 1.4 |

MD5 costs 2.7 s of processor time for each GiB that goes to a bucket, which is more than all the rest of a save. That is 3% of a core at 100 Mbit/s. Objects from 128 KiB are hashed on other threads.
If uploads to a nearby bucket come to matter, CRC32 on stores that are seen to refuse a wrong one would take nearly all of that back.

## CRC32 where it is checked

After 32 MiB of large objects, one put also carries a wrong CRC32. A store that refuses it *for that* is sent only CRC32 from then on, for as long as its receipts repeat the value.
Any other answer leaves MD5, and the trial is repeated once in each GiB. The put is sound on a store that ignores the header, so no object of the trial's own is left behind. It costs one blob sent twice.

One file of 512 MiB on loopback, with `--release` builds in turn on a busy machine:

| store | user time with MD5, s | after | wall time, s | after |
|---|---|---|---|---|
| MinIO | 2.55, 2.38, 2.43 | 1.58, 1.51, 1.67 | 2.4, 2.0, 2.4 | 2.7, 2.6, 2.1 |
| Garage | 2.44 | 1.50 | 3.4 | 2.7 |
| `rclone serve s3`, which keeps MD5 | 2.44 | 2.32 | 2.6 | 2.1 |

The blobs that are under way before the trial ends still have their MD5. No gain in wall time shows, since MD5 ran on spare cores. It has not been tried on a hosted provider.
