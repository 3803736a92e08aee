# A smaller program, and a quicker CI

**The problem.** `cranny` was 77 MB when stripped, and CI took 33 minutes. A review of the symbols found single
`async fn`s in the program up to 25 times: a future is compiled again in each code unit that awaits it, with all that it awaits
in turn. `Box::pin` at the caller does not stop that, since the caller still builds the vtable.

## Boxing

| option | verdict |
|---|---|
| Rewrite each signature to return `BoxFuture`. | It indents 540 bodies, and loses the reading of `async fn`. |
| The `async-recursion` crate. | Its block captures only what it uses, so an argument that is only a guard would be dropped before the work. It also allows inlining. |
| `async-trait`. | It is made for traits, and these are inherent methods. |
| An attribute of our own, `#[boxed]`, of 100 lines. | **Chosen.** One line for each function, so it merged with all the work that was under way. |

A script put it on every shared, non-generic `async fn` of `engine` (421), `folder` (50), `device` (45) and `store` (23).
Release builds on a quiet machine with 32 cores, f2c801d8 against bc0ea0b5:

| | before | boxed |
|---|---|---|
| `cranny`; stripped | 98.4; 77.4 MB | 60.9; 48.8 MB |
| rebuilding both programs after touching the engine: processor; wall | 37.2 min; 173 s | 17.1 min; 136 s |
| memory of a running device | 63 MB | 41 MB |
| processor time of a whole storm of 60 real programs, three runs in turn | 236, 243, 257 s | 257, 298, 240 s |
| its worst `done` | 28.5, 28.9, 27.4 s | 34.8, 32.9, 38.8 s |

The storm is `trace storm --devices 60 --stores 9 --seconds 30 --seed 77`. The run of 298 s waited 119 s for its host's processors.

**`done` was later in all three boxed runs, and that is not explained.** `cut off` and the waits for saves were level. Three seeds of
the simulator narrate byte for byte the same before and after, so the protocol's order did not change there, and the machine was
nearly idle. Three runs each would fall in this order by chance once in twenty times.

The slower `done` did not recur. With six of those storms side by side, development builds took 28.0, 28.3 and 30.8 s at f2c801d8, and 27.8, 29.1 and 30.2 s at 8286cd2d.
Each device used 17% more processor time in the second, which has format 3 and its fixes as well as the boxing. Which of them costs that is not known.

## CI

One script ran everything in turn, and its 651 cases ran 17 at a time although each waits for nine tenths of its time.

- Lints, both builds and the old releases now run side by side. Then the Rust tests run beside the cases.
- Cases run two to a core, the longest first. The 72 that read a clock run afterwards at the old width, so that no limit had to
  move. A marker in each file would be forgotten, so the runner looks for the clock itself.
- Libraries are kept between runs. OpenSSL alone takes minutes on one core. The workspace's own files are touched first, because
  cargo would otherwise trust the times of another checkout.

The workspace is still compiled twice. Once would mean that the cases run a program with `sabotage` and `quirks` in it, or that
those hooks ship. Asking the `Runtime` which safeguards to keep would remove the first feature, but then a release would hold the
branches that skip them. The two builds run at the same time instead.

With warm libraries, one run on 32 cores took 973 s, against 1,980 s before. A replay and a second copy of the simulator's tests ran beside it. The builds
ended at 278 s, the untimed cases at 506 s and the Rust tests at 851 s. `cargo test` runs its programs one after another, so that is the next thing to mend.

### Tests that failed by chance

With 1,580 cases, several full runs each failed on a test that passes at other times. Running a failed test again would hide a race, so CI does not.

| test | cause |
|---|---|
| a keeper that is killed while it empties a vault | [A known issue](../docs/reference/known-issues.md): `done` does not wait for another admin to delete its grant. |
| a late end of a move | Its set-up held a request for longer than the program waits. |
| a journey on the page | [A race in the page](bugs/page-is-blank-after-a-journey.md). |
| the stores' suite on Garage | Garage answered one of 100 simultaneous puts with 503. That did not recur in 184 runs, with a busy or frozen disk, so its reason is not known. The client rightly leaves such a put to its caller. The suite now repeats it, as the engine does, and only after that answer. |

The peak load was needlessly high, though. The cases, the browsers' tests and the Rust tests all began at once. With other work on the machine, which raised the load to 575,
over twenty cases and Rust tests ran into their time limits. So the cases now begin when the browsers' tests have ended. No test or limit changed.
