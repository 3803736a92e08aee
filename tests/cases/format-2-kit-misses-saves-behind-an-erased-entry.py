"""The case that is named below, in a space that release 0.2.0 founded and nobody has upgraded.

Right: the same as in format 3. CONTROL=1 leaves the same trigger out.
"""

from releases import run_in_format_2

run_in_format_2("kit-misses-saves-behind-an-erased-entry")
