"""The first site loses its cluster, but a host of a `gap` group there keeps running. The second site adopts
the bucket, restores, and runs the application. Then the manual's "Failing back" is followed, with the new
cluster on the first site's machines. Step 4 puts the host's new config in place. The old splitter takes it up
by itself, is not asked whether its disk is stale, and copies that disk into history: `latest` lacks all that
the second site wrote, and the group is `protected`. A `slow` group does the same if the config comes before
`adopt`.

Right: that disk is refused, as it is when the same splitter is restarted (CONTROL=1), and `latest` keeps the
second site's writes.
"""

import os
import shutil
import tomllib

from case_lab import Lab, MiB, differing, main, say


FAST = ("--store-latency", "1ms-5ms", "--store-list-delay", "1s")


def new_cluster_on_the_same_machines(lab):
    """Returns the new cluster file. The lab's processes must be down."""
    old = {
        name: tomllib.loads((lab.home / "config" / f"{name}.toml").read_text())
        for name in lab.nodes + lab.etcd
    }
    site = lab.dir / "site3"
    lab.varve(
        "cluster",
        "create",
        site,
        "--kit",
        lab.kit,
        "--journal-size",
        "128MiB",
        "--set",
        "node.cache_size=64MiB",
        *[f"--etcd={address}" for address in old[lab.etcd[0]]["etcd"]["endpoints"]],
        *[f"{name}={old[name]['node']['address']}" for name in lab.nodes],
    )
    made = [(name, "node", site / "nodes" / name / "node.toml") for name in lab.nodes]
    made += [(name, "etcd", site / "etcd" / str(i + 1) / "etcd.toml") for i, name in enumerate(lab.etcd)]
    for name, section, file in made:
        disk = old[name][section]["data_dir"]
        shutil.rmtree(disk)
        os.mkdir(disk)
        (lab.home / "config" / f"{name}.toml").write_text(
            file.read_text().replace(f"[{section}]\n", f'[{section}]\ndata_dir = "{disk}"\n')
        )
    shutil.copy(site / "cluster.toml", lab.home / "admin.toml")
    lab.start(*lab.etcd, *lab.nodes)


@main
def scenario():
    with Lab(*FAST) as first:
        old, new = os.urandom(8 * MiB), os.urandom(2 * MiB)
        first.varve("group", "create", "g", "--on-overload", "gap", "--max-stall", "1s")
        first.lab("credentials", "db1")
        disk = first.primary("v", old)
        stale = first.protect("h", f"g/v={disk}", config="db1.toml")
        first.varve("wait", "g", "--protected", "--shipped")
        first.kill(*first.nodes, *first.etcd)
        first.write("h", "g/v", 0, old[:4096])  # The host goes on alone.

        with Lab("--kit", first.kit) as second:
            second.varve("adopt", "--yes")
            second.varve("restore", "g@latest", "--to", second.dir / "restored")
            second.lab("credentials", "db1")
            splitter = second.protect("h", f"g/v={second.dir}/restored/v.img", config="db1.toml")
            second.varve("wait", "g", "--protected")
            second.write("h", "g/v", 0, new)
            splitter.terminate()
            splitter.wait()  # Step 1
            second.varve("wait", "g", "--shipped")
        right = new + old[len(new) :]

        new_cluster_on_the_same_machines(first)  # Step 2
        first.varve("adopt", "--yes")
        first.varve("restore", "--all", "--at", "latest", "--to", first.dir / "back")  # Step 3
        assert (first.dir / "back/g/v.img").read_bytes() == right
        if os.environ.get("CONTROL"):
            stale.kill()
            stale.wait()
        first.varve("enrol", "host", "db1", "--out", first.dir / "db1.toml")  # Step 4
        os.replace(first.dir / "db1.toml", first.home / "db1.toml")
        if os.environ.get("CONTROL"):
            stale = first.protect("h", f"g/v={disk}", config="db1.toml", wait=False)
        first.varve("wait", "g", "--protected", "--timeout", "30s", check=False)
        say("the old splitter's log ends:\n" + "\n".join(first.log("h").splitlines()[-4:]))
        state = first.show("g")["state"]
        code, images = first.restore("g@latest")
        wrong = code == 0 and images["v"] != right

        if stale.poll() is None:  # Step 5
            stale.terminate()
            stale.wait()
        fresh = first.protect("h2", f"g/v={first.dir}/back/g/v.img", config="db1.toml", wait=False)
        say("step 5 serves the restored disk:", first.listens("h2", fresh))
        return (
            wrong,
            (
                f"the group is {state}; restore of latest: exit {code}; it lacks"
                f" {differing(images.get('v', right), right)} of the {len(new) // 4096} blocks that the"
                f" second site wrote; it is the first site's old disk: {images.get('v') == old}"
            ),
        )
