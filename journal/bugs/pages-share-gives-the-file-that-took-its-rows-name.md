# The page shared the file that had taken its row's name

**Found by.** A tester, a model.

**How it showed.** While the dialog was open, a colleague moved a private file to that name. The link gave it.

**Cause.** The request had only a path.

**Fix.** It has the row's version, and a colleague's other one is refused. A folder's row has no version, so its link still shows what is there when it is made.

**Test.** "a link shows no file that has taken its row's name", in [`shown.test.js`](../../crates/page/tests/shown.test.js).
