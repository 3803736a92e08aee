# A slow sponsor missed a joiner's login

**Found by.** An admission in the project's own records. A model wrote the case.

**How it showed.** A waiting joiner took a login that lists while its answer was on the way, and went off. `done` did not wait for the login.

**Cause.** The sponsor read the logins once, and was trusted to answer within 2 s.

**Fix.** If it took longer, it reads them again before it counts the invite as answered.

**Cost.** One get after a slow answer. A sponsor that runs 0.2.0, or never runs again after such an answer, still notes nothing.

**Tests.** The case of this name, which failed before the fix.
