"""A login that can list was taken for one space, and serves a later space on the same store. No revocation there waits for it.


Right: `done` waits until the admin confirms the cancellation, and every device then agrees. CONTROL=1 leaves out the login.
"""

from hosted import nginx, pair
from rig import CONTROL, Rig, bar, expect
from servers import ENV

DAV = """root data; auth_basic store; auth_basic_user_file users; dav_methods PUT DELETE MKCOL; autoindex on;
    location ~ /$ { set $who $request_method$remote_user; if ($who = GETnarrow) { return 403; } }"""


def login(name: str) -> dict[str, str]:
    return ENV | {"CRANNY_WEBDAV_USER": name, "CRANNY_WEBDAV_PASSWORD": "password"}


@bar
def check() -> str:
    with Rig() as rig, nginx(rig.root / "nginx", DAV) as server:
        (rig.root / "nginx/users").write_text("narrow:{PLAIN}password\nwide:{PLAIN}password\n")
        url = f"webdav+{server}/space"
        _, laptop = pair(rig, [url], login("narrow"))
        if not CONTROL:
            laptop.env = login("wide")
            laptop.do("store", "login", url)

        phone = rig.device("phone")
        office = rig.device("office")
        office.env, phone.env = login("narrow"), ENV
        office.do("create", office.folder, "--store", url, "--staleness", "0s")
        invites = [office.field("invite", "invite", office.folder) for _ in range(2)]
        laptop.folder = laptop.folder.with_name("second")
        office.start()
        laptop.do("join", invites[0], laptop.folder)
        phone.do("join", invites[1], phone.folder)
        office.stop()
        laptop.write("story.txt", b"a story")
        laptop.do("sync")

        def is_done(patience: str) -> bool:
            _, lines = office.attempt("revoke", "laptop", "--since", "now", "--timeout", patience)
            return "done" in {line.get("state") for line in lines}

        def phone_waits() -> bool:
            return "confirm that you have cancelled" in str(phone.attempt("sync")[1] + phone.attempt("status")[1])

        if not CONTROL:
            expect(not is_done("60s"), "`done`, and the laptop's login can list")
            expect(phone_waits(), "the phone does not wait for the laptop's login")
            office.do("store", "cancelled", office.folder, url, "laptop")
        expect(is_done("60s"), f"never `done`: {office.stderr}")
        expect(not phone_waits(), "the phone does not hear of the cancellation")
        expect("cranny store" not in str(office.do("exposure", "laptop")), "`exposure` takes a note for a folder")
        return "`done` waits for just the logins that can list"
