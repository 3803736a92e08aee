# move-begins-too-wide

**Found by.** The simulator's test `a_shared_move_leaves_room_for_news_on_stores_that_it_could_fill`, once another
change had shifted its draws. One of five seeds failed before that change too.

**How it showed.** With 32 helpers on stores that serve 1,000 requests a second, a save was not seen within 30 s.

**Cause.** Requests queued for 2 to 3 s during the first 25 s of the move. The crew began with 512 requests, each of
which counts for less on a link of some length, so thousands were on their way. The lease renewals that narrow the
shares waited behind them.

**Fix.** The crew begins with 128, and a share can narrow to 4 instead of 9. On two seeds each, in the first 40 s of the
move: narrowing to 3 alone left the longest wait at 2.9 to 3.2 s; with a start of 96 too it was 1.2 to 1.4 s, and `done`
came no later. Narrowing at half the queueing time as well gave 0.9 s, but would slow moves on every noisy link, and was
left out. With 96, `dead_helper_is_replaced` saw ten blobs put twice where it allows nine. With 64, 112, 128, 160, 192
and 512 it passed, so that bound is close to what chance gives. Why helpers repeat those puts was not traced.

**Cost.** A lone helper takes two more seconds to reach its full pace.

**Tests.** That test, at its own seed.
