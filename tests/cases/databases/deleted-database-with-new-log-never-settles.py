"""A database that is deleted beside an unsaved log stays queued for ever, with no cause.

Ben's program leaves a row in `leads.db-wal`. Before he syncs he deletes `leads.db`, as a file manager would, and
overlooks the log. Every `sync` then exits 75 with "2 changes not saved yet". Nothing is listed as waiting or skipped,
the deletion never goes out, and Ana's later version never comes back to its name.

Right: the change is saved, or `status` names the file and says why not.
CONTROL=1 syncs before the deletion.
"""

from databases import commit
from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        ana = rig.found("ana")
        ben = rig.join(ana, "ben")
        commit(ana, "leads.db", "ana")
        rig.settle(ana, ben)
        commit(ben, "leads.db", "ben", closes=False)
        if CONTROL:
            ben.do("sync")
        (ben.folder / "leads.db").unlink()
        rig.settle(ben, ana)
        status, lines = ben.attempt("sync")
        is_explained = lines[-1].get("waiting") or lines[-1].get("skipped")
        expect(status == 0 or is_explained, f"the third `sync` exits {status} and gives no cause: {ben.stderr.strip()}")
        return "the deletion was saved or explained"
