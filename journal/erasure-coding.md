# Copies or shards

## The problem

Three copies triple both the monthly bill and the upload that `done` waits for.

## The rival

A Reed-Solomon code with four data shards and two of parity, and two further parity shards for
stand-in stores. Its margins are those of three copies: any two stores may be lost once a blob is
whole, any one from the moment it is acknowledged, and a save goes on with any three out. That takes
eight stores, so smaller spaces keep copies.

The store of rank *r* always gets shard *r*. The first sketch let a stand-in take whichever shard had
failed, and wrote its number inside. Then two movers could overwrite each other's stand-ins with
different shards, and a header of a few bytes would have pushed a full shard into the next padding
class, an eighth larger. The rank is bound into the shard's key instead.

## Measured

`crates/lab/scripts/redundancy`: 1 GiB in 64 files on 12 store processes, with 40 ms at the median
and 300 ms at p99. The copies-only program has the change of commit d1091f7. Two runs each, on a
busy machine; the last row was run once.

| | three copies | 4+2 shards |
|---|---|---|
| stored | 3,221 MB | 1,611 MB |
| puts to save | 798 | 798 |
| gets to read everything | 316, 396 | 582, 596 |
| one 16 MiB file, median | 0.63, 0.69 s | 0.75, 0.72 s |
| the same, slowest of 64 | 1.19, 1.16 s | 1.65, 1.16 s |
| with a store hung, median | 0.71, 0.76 s | 1.55, 1.56 s |
| with a store hung, slowest of 64 | 2.02, 1.99 s | 2.20, 2.42 s |
| check and refill a wiped store: read | 2,974, 3,033 MB | 1,521, 1,495 MB |
| the same: written | 285, 235 MB | 128, 141 MB |
| requests to revoke | 3,780, 3,782 | 3,231, 3,280 |
| `revoke` to `done` on loopback | 8.9, 9.3 s | 9.1, 9.8 s |
| the same at 100 MB/s | 39.6 s | 24.0 s |

Both times to `done` include about 7 s of fixed waits. The slowest of 64 stands in for p99.

With 4 MiB blobs, shards would have doubled the puts, which at one revocation a week costs about as
much as the storage saved. So blobs that will be sharded are 8 MiB, and the puts come out equal.

## The choice

Shards are the default for large blobs. They halve the bill and, on any link slower than loopback,
the move. They lose in three ways:

- A read touches four stores, so it is likelier to meet a hung one. Each read above was a new
  process, which waits a second before it asks another store. A running device waits once, and then
  avoids that store.
- Repair here checks every piece, which favours shards. A repair that read the least it could would
  read four shards to write one, against one copy to write one.
- If three stores are lost at once, either scheme loses data, but shards lose 20 times as many blobs.

Blobs of 1 MiB, which hold small files, stay as copies: six shards would double their puts, and make
the fetch of one note wait for four stores.
