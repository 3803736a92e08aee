"""A space has three stores on one server, each with a login of its own. One goes out before a colleague first shares a file.

Right: `share` makes a link on a store that answers. CONTROL=1 leaves the outage out.
"""

from hosted import nginx, pair
from logins import login
from rig import CONTROL, Rig, bar, expect

DAV = """root data; auth_basic store; auth_basic_user_file users; dav_methods PUT DELETE MKCOL;
location /third/ { if (-f $document_root/out) { return 500; } }"""


@bar
def check() -> str:
    with Rig() as rig, nginx(rig.root / "nginx", DAV) as address:
        (rig.root / "nginx/users").write_text("".join(f"{user}:{{PLAIN}}{user}-password\n" for user in ("main", "spare", "third")))
        desk, laptop = pair(rig, [f"webdav+{address}/main"], login("main"))
        for user in "spare", "third":
            desk.env = login(user)
            desk.do("store", "add", desk.folder, f"webdav+{address}/{user}", "--staleness", "0s")
        laptop.write("story.txt", b"A story.\n")
        rig.settle(desk, laptop)
        if not CONTROL:
            (rig.root / "nginx/data/out").touch()
        status, lines = laptop.attempt("share", laptop.folder / "story.txt", "--timeout", "60s", limit=120)
        expect(status == 0, f"`share` exits {status}: {laptop.stderr}")
        desk.do("open", lines[0]["link"], rig.root / "got")
        expect((rig.root / "got").read_bytes() == b"A story.\n", "the link shows something else")
        return "the link opens"
