"""A `.crannyignore` rule with braces in it does not match, and the files are sent to everyone.

The file "takes gitignore syntax", in which `{` and `}` are ordinary characters: Git leaves these files
out. Cranny reads them as a list of alternatives, publishes the files, and warns of nothing.
Right: the files stay on Ana's device, or the rules are refused and nothing is sent.
CONTROL=1 uses round brackets in the names and the rules.
"""

import rig
from rig import CONTROL


def name(text: str) -> str:
    return text.replace("{", "(").replace("}", ")") if CONTROL else text


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        rules = ["sources {private}/", "{3F2504E0-4F89-11D3-9A0C-0305E82C3301}.txt"]
        secrets = [name("sources {private}/names.txt"), name(rules[1])]
        ana.write(".crannyignore", name("\n".join(rules) + "\n").encode())
        for path in secrets:
            ana.write(path, b"the source is the harbour master\n")
        ana.write("story.txt", b"story\n")
        status, _ = ana.attempt("sync")
        ben.attempt("sync")
        figure = f"ana's `sync` exits {status}; ben has {sorted(ben.tree())}"
        rig.expect(not set(secrets) & set(ben.tree()), figure)
        return figure


rig.bar(check)
