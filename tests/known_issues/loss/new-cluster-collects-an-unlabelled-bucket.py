"""The bucket has lost its label and its list of groups, which are its oldest objects, and the site is lost.
All history is there, and restores with the kit. The manual says that restores and `adopt` do without the
label, and that a listing makes up for the list. But `adopt` says that the bucket holds no history, and the
new cluster's first collection, by hand or within the hour, takes the bucket for a new one, and deletes every
pack and timeline.

Right: `adopt` finds the groups, or at least the cluster leaves the bucket alone. CONTROL=1 loses only the
label.
"""

import os

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "0s") as old:
        content = os.urandom(4 * MiB)
        old.varve("group", "create", "g")
        splitter = old.protect("h", f"g/v={old.primary('v', content)}")
        old.varve("wait", "g", "--protected")
        old.varve("bookmark", "create", "g", "audit", "--pin")
        old.varve("wait", "g", "--shipped")
        splitter.kill()
        old.kill(*old.nodes, *old.etcd)
        objects = old.home / "data/store/objects/varve"
        for path in [
            *objects.glob("owners/*"),
            *([] if os.environ.get("CONTROL") else objects.glob("catalogues/roster/*")),
        ]:
            path.unlink()
        assert old.restore("g@audit", from_store=True) == (0, {"v": content})
        with Lab("--kit", old.kit) as new:
            for words in ("adopt", "--yes"), ("gc",):
                done = new.varve(*words, check=False)
                say(
                    f"{words[0]}: exit {done.returncode}:",
                    " ".join((done.stdout + done.stderr).split())[:250],
                )
            code, images = old.restore("g@audit", from_store=True)
            return (
                images.get("v") != content,
                f"the pinned bookmark then exits {code}; {len(list(objects.glob('packs/*')))} packs are left",
            )
