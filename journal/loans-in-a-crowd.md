# Loans in a crowd, and emptying the vault

## Loans

A keeper worked in rounds: read the knock, read every ask, write the ledger, put every answer, pause. Each loan waited for the slowest request of each step, and a stale read cost a whole round.

Now each borrower has a future of its own, and only the ledger is written in turn. The knock is read ten times a second while anyone borrows. A borrower puts its ask and its knock together,
looks for the answer sooner, and starts its patience anew after a change of keys. These were not measured one by one.

Real processes on a busy machine, one run each. "Before" is `ecf28a29`, so it also lacks that day's work on the news and on processor time.

| opening an old file: median, p99 | before | after |
|---|---|---|
| `trace calm --seed 61 --lenders 1 --seconds 120 --documents 2000 --megabytes 200 --reads 5` | 2.2, 7.8 s | 1.4, 3.2 s |
| `trace morning --seed 62`: 217 devices wake within a minute, beside two revocations | 3.4, over 20 s. 51 failed, and 819 files were late. | 1.9, 8.9 s. None failed or was late. |

On virtual time, with `census --lenders 2 --documents 2000`, 150 devices that open 33 files a second through a revocation wait 1.4 and 5.6 s. With S = 0 and five a second it is **0.9 and 2.3 s, which misses 0.5 and 2 s**.
A loan is eight round trips in a row. Putting the ask into the knock would save one, and knocking without a read another.

**A wrong guess:** that one knock could not serve a crowd, and had to be split. Each state of it holds several recent calls, so ten looks a second catch most. A store that allows one put a second to a name was not tried.

More rounds make longer ledgers, and a recall read another keeper's from its last recall on. So a keeper now keeps up with the others' ledgers.

## Emptying

Each byte comes down three times: to be copied, before its deletion, and after. All three share 152 MiB of memory, and the escrow passes 1 GiB in each S. Copying and deleting also took turns.
Now they overlap, and both limits grow with the measured rate, so a slow line takes no more memory than before.

| 8 GB on virtual time, one seed | from the closing to `done` |
|---|---:|
| before | 139 s |
| overlapping batches, with more room | 46 s |

```sh
cranny-lab census --seed 503 --devices 4 --admins 2 --lenders 2 --revokers 1 --documents 1000 --document-bytes 8000000 \
  --rate 0 --warm-up 30s --calm 10s --revocations 1 --lose-admin 0 --stores 16 --latency 40ms --p99 300ms
```

That is three times as fast, and the aim was four. The run has only four batches, the first with no extra room, and it counts neither bytes on the line nor processor time. On real processes, with 12 GB on 12 stores and a load of two to three times the cores, a keeper's revocation was `done` after 222 s, of which the vault took 126 s. That is one run, and the older build was not run beside it.
