"""Ana's store gives out access keys with a colon in them, as Swift and some NAS boxes do. Cranny cannot log in, and sends her secret in every URL.

It joins key, secret and session token with colons, and splits them again. Her secret so becomes the session token, which goes in the query, and so into
the server's logs. She is told that her key is a temporary one. A colon in the secret, which MinIO allows, goes wrong in the same way.

Right: the store works, and no request holds the secret. CONTROL=1 has a dash for each colon.
"""

from urllib.parse import SplitResult, unquote

import servers
from rig import CONTROL, Headers, Rig, bar, expect
from servers import ENV, front, minio, s3_url

HUSH = "low-water-at-six"


@bar
def check() -> str:
    wrong = []
    for pair in ("desk:ana", HUSH), ("desk-ana", f"tide:{HUSH}"):
        key, secret = servers.KEY, servers.SECRET = [part.replace(":", "-") if CONTROL else part for part in pair]
        ENV.update(MINIO_ROOT_USER=key, MINIO_ROOT_PASSWORD=secret, AWS_ACCESS_KEY_ID=key, AWS_SECRET_ACCESS_KEY=secret)
        queries: list[str] = []

        def log(method: str, url: SplitResult, headers: Headers, queries: list[str] = queries) -> None:
            queries.append(unquote(url.query))

        with Rig() as rig, minio(rig.root) as (behind, _), front(behind, log) as server:
            ana = rig.device("ana")
            ana.env = dict(ENV)
            status, leaks = ana.attempt("store", "check", s3_url(server))[0], sum(HUSH in query for query in queries)
            if status or leaks:
                wrong.append(
                    f"with the key {key!r}, {leaks} URLs hold the secret, and `store check` exits {status}: {ana.stderr.strip()[-210:]}"
                )
    expect(not wrong, "\n".join(wrong))
    return "both keys work, and no URL holds a secret"
