"""An operator deletes an administrator's bookmark, and makes one of the same name at another moment, so
`g@good` restores other bytes.

Right: docs/security.md gives "unpin and delete bookmarks" to the admin alone, so the deletion is refused.
"""

import os

from case_lab import Lab, MiB, differing, main, say


@main
def scenario():
    with Lab() as lab:
        lab.lab("credentials", "night", "--role", "operator")
        operator = ("--config", lab.home / "night.toml")
        lab.varve("group", "create", "g")
        good = os.urandom(4 * MiB)
        lab.protect("h", f"g/v={lab.primary('v', good)}")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "good")
        lab.write("h", "g/v", 0, os.urandom(MiB))
        deleted = lab.varve(*operator, "bookmark", "delete", "g", "good", check=False)
        say("operator: bookmark delete: exit", deleted.returncode, (deleted.stdout + deleted.stderr).strip())
        say(
            "operator: bookmark create: exit",
            lab.varve(*operator, "bookmark", "create", "g", "good", check=False).returncode,
        )
        code, images = lab.restore("g@good")
        return (
            deleted.returncode == 0,
            (
                f"the operator's delete exited {deleted.returncode}; g@good now differs in"
                f" {differing(images.get('v', b''), good)} blocks"
            ),
        )
