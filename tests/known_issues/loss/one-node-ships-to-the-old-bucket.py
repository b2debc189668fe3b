"""The bucket is moved with care: all is shipped, the nodes are stopped, every object is copied, and store.url
is changed in the nodes' configs and in the kit. But not in cluster.toml, so a node that `node add` makes
later names the old bucket, which still exists. That node ships there. `wait --shipped`, `status` and `doctor`
are all green, and the journals let go, but the cluster's bucket lacks the writes.

Right: that node is refused, or ships nothing and says so; or what is called shipped comes back from the
cluster's bucket. CONTROL=1 changes cluster.toml too.
"""

import json
import os
import signal
import socket
import subprocess
import time
import tomllib

import boto3

from case_lab import BIN, Lab, MiB, differing, main, say


def free_ports():
    while True:
        with socket.socket() as one, socket.socket() as next_one:
            one.bind(("127.0.0.1", 0))
            try:
                next_one.bind(("127.0.0.1", one.getsockname()[1] + 1))
                return one.getsockname()[1]
            except OSError:
                pass


def client(url, store):
    return boto3.client(
        "s3",
        endpoint_url=url.rsplit("/", 1)[0],
        region_name="us-east-1",
        aws_access_key_id=store["access_key"],
        aws_secret_access_key=store["secret_key"],
    )


@main
def scenario():
    quick = ("--store-list-delay", "0s", "--store-errors", "0", "--store-latency", "5ms-10ms")
    with Lab(*quick) as lab:
        store = tomllib.loads(lab.kit.read_text())["store"]
        second = subprocess.Popen(
            [BIN / "varve-lab", "s3", lab.dir / "second", *quick],
            stdout=subprocess.PIPE,
            text=True,
            env={
                **os.environ,
                "VARVE_STORE_ACCESS_KEY": store["access_key"],
                "VARVE_STORE_SECRET_KEY": store["secret_key"],
            },
        )
        lab.children.append(second)
        old_url, new_url = store["url"], second.stdout.readline().split()[-1]
        lab.varve("group", "create", "g")
        disk = lab.primary("v", os.urandom(16 * MiB))
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        lab.varve("wait", "g", "--shipped")

        lab.signal(signal.SIGTERM, *lab.nodes)
        time.sleep(1)
        old, new = client(old_url, store), client(new_url, store)
        for entry in old.list_objects_v2(Bucket="varve")["Contents"]:
            new.put_object(
                Bucket="varve",
                Key=entry["Key"],
                Body=old.get_object(Bucket="varve", Key=entry["Key"])["Body"].read(),
            )
        for file in [
            lab.kit,
            *(lab.home / "config" / f"{node}.toml" for node in lab.nodes),
            *([lab.home / "cluster.toml"] if os.environ.get("CONTROL") else []),
        ]:
            file.write_text(file.read_text().replace(old_url, new_url))
        lab.start(*lab.nodes)
        lab.write("h", "g/v", 0, os.urandom(MiB))
        lab.varve("wait", "g", "--shipped")
        code, images = lab.restore("g@latest", from_store=True)
        assert code == 0 and images["v"] == disk.read_bytes(), "the move itself failed"
        say("the cluster works on the new bucket")

        config = lab.dir / "node4.toml"
        added = lab.varve(
            "--config",
            lab.home / "cluster.toml",
            "node",
            "add",
            "node4",
            f"127.0.0.1:{free_ports()}",
            "--out",
            config,
            check=False,
        )
        if added.returncode:
            return 0, f"node add refused: {added.stderr.strip()}"
        node4 = lab.spawn("node", "--config", config, "--data-dir", lab.dir / "node4", log="node4")
        time.sleep(4)
        if (
            node4.poll() is not None
            or lab.varve("group", "move", "g", "node4", "node1", check=False).returncode
        ):
            return 0, "the node with the old bucket was kept out"
        lab.write("h", "g/v", 4 * MiB, os.urandom(4 * MiB))
        truth = disk.read_bytes()
        lab.varve("bookmark", "create", "g", "kept", "--pin", check=False)
        shipped = lab.varve("wait", "g", "--shipped", "--timeout", "30s", check=False)
        say("wait --shipped: exit", shipped.returncode, shipped.stdout.strip())
        time.sleep(25)
        shown = lab.show("g")
        say(
            "25 s later: state",
            shown["state"],
            "lag",
            shown["lag_seconds"],
            "attention",
            json.loads(lab.varve("status", "--json").stdout)["warnings"],
        )
        say("doctor: exit", lab.varve("doctor", check=False).returncode)
        if shipped.returncode:
            return 0, "nothing was called shipped"
        code, images = lab.restore("g@latest", from_store=True)
        missing = differing(images["v"], truth) if code == 0 else -1
        lab.varve("node", "remove", "node4", check=False)
        time.sleep(2)
        say("node4 is removed")
        lab.signal(signal.SIGTERM, *lab.nodes)
        time.sleep(1)
        lab.start(*lab.nodes)
        time.sleep(3)
        pinned, images = lab.restore("g@kept")
        return (
            missing != 0 or pinned != 0,
            (
                f"`wait --shipped` exited 0 and the state was {shown['state']}; latest from the kit exited"
                f" {code} with {missing} blocks missing; the pinned bookmark then exited {pinned} through the"
                " cluster"
            ),
        )
