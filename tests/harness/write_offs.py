"""The way on from a revocation that waits for a store which is gone for good."""

from world import Device, Store


def revoke_or_write_off(admin: Device, lost: Device, store: Store, until: str) -> bool:
    """Says whether a revocation gets this far by itself. If not, its hint must name `store destroyed`, and that must end the wait."""
    revoke = ("revoke", lost.name, "--since", "now", "--until", until)
    status, _, said = admin.attempt(*revoke, timeout=40)
    if status:
        assert "cranny store destroyed" in " ".join(said.split()), said
        admin.attempt("store", "destroyed", admin.folder, store.url, timeout=90)
        after, _, said = admin.attempt(*revoke, timeout=120)
        assert not after, said
    return not status
