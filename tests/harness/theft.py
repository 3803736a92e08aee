"""A thief who has a device's live keys, and a credential that still works."""

from world import ABSENT, Device, State, World


class Theft:
    """What a device could name and read when it was taken. Its thief can put all that back, and delete what has come since."""

    def __init__(self, world: World, device: Device) -> None:
        self.world = world
        names = {request.name for request in list(world.requests) if request.who == device.name}
        disks = [store.disk() for store in world.stores]
        self.seen: list[dict[str, State]] = [{name: disk.get(name, ABSENT) for name in names} for disk in disks]

    def put_back(self) -> None:
        """The stock program then runs on the stolen disk as if nothing had happened. No other name is touched."""
        for store, seen in zip(self.world.stores, self.seen, strict=True):
            store.heal({name: state for name, state in (store.disk() | seen).items() if state.value is not None})

    def may_delete(self, names: set[str]) -> None:
        """Adds names that the device has come to know since. They were empty at the time."""
        self.seen = [dict.fromkeys(names, ABSENT) | seen for seen in self.seen]
