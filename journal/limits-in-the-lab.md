# Limits in the lab

**The problem.** With 10,000 devices the home stores ran out of bytes and connections, and it took many machines to see that. On one machine a stand-in store has no such limit, and the simulator's had none either.
A replay also exited 0 although users had waited 20 s in vain for old files, and the census could not have a lender, so a vault's costs were only estimated.

| need | options | choice |
|---|---|---|
| bytes | shape the loopback device with `tc`; refuse past a limit; queue | A queue in the store. Shaping needs root and cannot tell stores apart cheaply. A full line delays and does not refuse, and it is the delay that brings repeats and so a collapse. |
| connections | leave them in the backlog; hang up | Hang up. The server already waits when it is short of descriptors, and a backlog of 8,192 would hide the limit. Idle connections count. |
| connections in the simulator | model each device's pool; count requests under way | Requests under way. The pool is in the store client, which the simulator leaves out. So the census gives a lower bound, and idle connections need a replay. |
| requests | the one limit that answers 429 | Separate limits for gets and writes that answer 503, as S3's do. |
| whether a device could see a file that did not open | ask the device; read the record | The record, like every other verdict: the device's heads cover a manifest that wrote the path. Once any user has deleted or renamed that path, its failures are not counted. |

A store holds a whole object back for its turn, and one whose client has given up keeps its place. So a client sees no progress meanwhile, and its repeats add to the queue. At 100 kB a second,
a file of 300 kB did not open in 20 s, and one of 2.6 MB was never saved. The limit suits a store that many devices fill with small objects. It is no model of one slow line.

None of these has been used to reproduce the collapse yet.
