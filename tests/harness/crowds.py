"""A space of over 150 devices, nearly all of them off."""

from concurrent.futures import ThreadPoolExecutor

from world import Device, World

CROWD = 152


def fill(world: World, sponsor: Device) -> None:
    """The sponsor is running."""

    def enter(number: int) -> None:
        device = world.device(f"idle{number}")
        device.do("join", sponsor.do("invite", sponsor.folder)[0]["invite"], device.folder, "--names-only", timeout=180)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(enter, range(CROWD)))
