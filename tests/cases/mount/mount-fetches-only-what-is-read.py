"""One byte of a video costs one blob, renaming it none, and playing it each blob once. The cache keeps to its limit and its pins."""

import errno
import os
import random

import rig
from folders import put, tree
from mounts import agree, blobs, error_of, mounted, need_fuse, restart
from rig import expect, wait_until
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        film, other = os.urandom(40 << 20), os.urandom(60 << 20)
        for path, data in {"a/film.mov": film, "other.mov": other, "trip/map": film[::9], "trip/text": b"a line\n" * 500_000}.items():
            put(ana, path, data)
        ana.do("sync")
        with mounted(world, ana, "--cache", "60MB") as (ben, place):
            expect(sorted(os.listdir(place)) == ["a", "other.mov", "trip"], f"the top shows {os.listdir(place)}")
            expect((place / "a/film.mov").stat().st_size == len(film) and not blobs(world, ben, "GET"), "a listing fetches content")
            # A get that is much slower than the earlier ones is hedged with a second. After so slow a first, none is.
            world.bytes_per_s[ben.name] = 700_000
            with open(place / "a/film.mov", "rb", buffering=0) as file:
                expect(file.read(1) == film[:1], "the first byte is wrong")
            del world.bytes_per_s[ben.name]
            (place / "a").rename(place / "b")
            ben.do("sync")
            cost = len(blobs(world, ben, "GET")), len(blobs(world, ben, "PUT"))
            expect(cost == (1, 0), f"a byte and a rename cost {cost} gets and puts")
            with open(place / "b/film.mov", "rb", buffering=0) as file:
                for at in len(film) - 999, *random.Random(1).sample(range(len(film)), 5):
                    expect(os.pread(file.fileno(), 70_000, at) == film[at : at + 70_000], f"a seek to {at} reads other bytes")
                expect(file.read() == film, "the film plays wrongly")
            expect(len(blobs(world, ben, "GET")) == 10, f"10 blobs took {len(blobs(world, ben, 'GET'))} gets")

            status, _, said = ben.attempt("pin", place / "other.mov")
            expect(status == 1 and "--cache" in said, f"a pin that does not fit exits {status}: {said}")
            ben.do("pin", place / "trip")
            before = ben.do("status")[1]["pinned_bytes"]
            put(ana, "trip/later", other[::20])
            for device in ana, ben:
                device.do("sync")
            wait_until(lambda: (it := ben.do("status")[1])["pins_fetched"] and it["pinned_bytes"] > before, 60, "the pin follows")
            earlier = blobs(world, ben, "GET")
            expect((place / "other.mov").read_bytes() == other, "a file that is larger than the cache reads wrongly")
            cached = sum(file.stat().st_size for file in ben.home.glob("caches/*/*"))
            expect(50e6 < cached <= 60e6, f"the cache takes {cached} bytes")

            restart(ben, place)
            ben.disconnect()
            expect(not set(earlier) & set(blobs(world, ben, "GET")[len(earlier) :]), "a pinned blob had to be fetched again")
            for name in "map", "text", "later":
                expect((place / "trip" / name).read_bytes() == (ana.folder / "trip" / name).read_bytes(), f"{name} is wrong offline")
            expect(error_of((place / "b/film.mov").read_bytes) == errno.EIO, "an evicted file gives no error offline")
            ben.reconnect()
            for cached_blob in ben.home.glob("caches/*/*"):
                os.truncate(cached_blob, cached_blob.stat().st_size // 2)
            restart(ben, place)
            agree(ben, place, ana)
            expect(not tree(ben), f"the folder beside the mount holds {list(tree(ben))}")
            return f"the cache takes {cached // 10**6} MB"
