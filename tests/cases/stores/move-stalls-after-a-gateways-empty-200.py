"""During a revocation, a gateway gives a third of all requests an empty 200 for half a minute.

Right: in each of five such spaces, `done` comes within 150 s and every file can be fetched. CONTROL=1 has that gateway say 502.
"""

from gateways import survive_lost_routes
from rig import CONTROL, bar


@bar
def check() -> str:
    return survive_lost_routes(*[502 if CONTROL else 200] * 5)
