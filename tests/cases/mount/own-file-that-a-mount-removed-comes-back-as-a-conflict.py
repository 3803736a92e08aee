"""Ben does the random work of `mount-does-as-a-plain-directory`, with another seed. He removes a file of his own, and later makes a new one of that name.

Right: the mount has only the new file, since no colleague has touched the old. CONTROL=1 has the usual seed.
"""

import os
import runpy
from pathlib import Path

from rig import CONTROL

os.environ["SEED"] = "1" if CONTROL else "3768818941"
runpy.run_path(str(Path(__file__).with_name("mount-does-as-a-plain-directory.py")))
