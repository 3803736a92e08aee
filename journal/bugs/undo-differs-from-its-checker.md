# `undo` differs from its checker in two simulated thefts

**Found by.** `cranny-lab sim --against thief --seeds 320000000..320000250`, at efbe470. **It is not traced, and not fixed.**

**How it showed.** With seed 320000133 an undo does not restore a version, and with 320000159 it leaves one standing. Both pass at
30ba7ba and fail at cc7fd35. In between, `undo` began to leave a path that a colleague has written anew, which the checker may not know.
Seed 320000069 has late news, and fails at d140b29 too.

**Test.** None yet.
