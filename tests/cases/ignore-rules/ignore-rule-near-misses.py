"""An ignore rule typed in a common wrong form works or is pointed out; it never silently shares the folder."""

import json

from rig import Rig, bar, expect

FORMS = {
    "indented": "  private/",
    "tab after": "private/\t",
    "no-break space": "private/\u00a0",
    "comment after": "private/  # sources",
    "quoted": '"private/"',
    "backslash": "private\\*",
    "full path": "{folder}/private/",
}


@bar
def check() -> str:
    with Rig() as rig:
        silent = []
        for number, (form, rule) in enumerate(FORMS.items()):
            a = rig.found(f"ana{number}")
            a.write(".crannyignore", (rule.format(folder=a.folder) + "\n").encode())
            a.write("private/sources.txt", b"names")
            told = json.dumps(a.attempt("sync")[1]) + a.stderr
            shared = any(line.get("path") == "private/sources.txt" for line in a.attempt("ls", a.folder)[1])
            if shared and ".crannyignore" not in told:
                silent.append(form)
        expect(not silent, f"the folder was shared without a word when the rule was: {', '.join(silent)}")
        return "each form works or is pointed out"
