"""store.lock = 14d is turned on by restarting the nodes one by one. The first of them locks all that is
there. What the others ship before their turn is not locked, and no pass looks at it for 4 days and 16 hours.
`status` says that all is well.

Right: soon after the last restart all that is needed is locked, or `status` says `locks-not-renewed`.
CONTROL=1 writes nothing between the restarts.
"""

import contextlib
import json
import os
import secrets
import signal
import socket
import subprocess
import tempfile
import time
import urllib.request

import boto3

from case_lab import BEGAN, Lab, MiB, main, say, stamp


@contextlib.contextmanager
def minio(**bucket_options):
    """Gives the URL of a fresh bucket, and the bucket. `minio` must be on PATH."""
    with tempfile.TemporaryDirectory() as folder:
        with socket.socket() as probe:
            probe.bind(("127.0.0.1", 0))
            address = f"127.0.0.1:{probe.getsockname()[1]}"
        keys = {"AWS_ACCESS_KEY_ID": "varve", "AWS_SECRET_ACCESS_KEY": secrets.token_hex(16)}
        os.environ.update(
            keys,
            MINIO_ROOT_USER="varve",
            MINIO_ROOT_PASSWORD=keys["AWS_SECRET_ACCESS_KEY"],
            MINIO_UPDATE="off",
            MINIO_CALLHOME_ENABLE="off",
            MINIO_BROWSER="off",
            NO_PROXY="127.0.0.1",
            AWS_EC2_METADATA_DISABLED="true",
        )
        server = subprocess.Popen(
            ["minio", "server", "--quiet", "--address", address, "--certs-dir", f"{folder}/c", f"{folder}/d"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        try:
            for _ in range(300):
                with contextlib.suppress(OSError):
                    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                        f"http://{address}/minio/health/cluster"
                    )
                    break
                time.sleep(0.2)
            bucket = boto3.resource("s3", endpoint_url=f"http://{address}", region_name="us-east-1").Bucket(
                "varve"
            )
            bucket.create(**bucket_options)
            yield f"http://{address}/varve", bucket
        finally:
            server.kill()
            server.wait()


@main
def scenario():
    with minio(ObjectLockEnabledForBucket=True) as (url, bucket), Lab("--store", url) as lab:

        def status():
            return json.loads(lab.varve("status", "--json", check=False).stdout)

        def restart(node):
            lab.signal(signal.SIGTERM, node)
            while lab.processes()[node]["pid"]:
                time.sleep(0.2)
            lab.start(node, env={"VARVE_STORE_LOCK": "14d"})
            lab.varve("wait", "g", "--protected")

        lab.varve("group", "create", "g")
        disk = lab.primary("v", os.urandom(4 * MiB))
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected", "--shipped")
        first, *others = sorted(lab.nodes, key=lambda node: node == lab.show("g")["leader"])
        restart(first)
        while not (status()["object_lock"] or {}).get("renewed_at"):
            assert time.monotonic() < BEGAN + 90, "no pass"
            time.sleep(0.5)
        if not os.environ.get("CONTROL"):
            lab.write("h", "g/v", 0, os.urandom(MiB))
        lab.varve("wait", "g", "--shipped")
        for node in others:
            restart(node)
        lab.write("h", "g/v", 2 * MiB, os.urandom(MiB))
        lab.varve("wait", "g", "--shipped")
        time.sleep(45)
        now, before = status(), stamp()
        causes = [entry["cause"] for entry in now["attention"]]
        say("every node has store.lock; status:", now["object_lock"], "attention:", causes)
        time.sleep(1.5)
        erased = []
        for each in list(bucket.object_versions.all()):
            if each.size and each.key.startswith(("packs/", "timelines/")):
                with contextlib.suppress(Exception):
                    each.delete()
                    erased.append(each.key)
        say("erased for good with the nodes' keys:", erased)
        done = lab.varve(
            "restore",
            "g@latest",
            "--to",
            lab.dir / "o",
            "--from-store",
            lab.kit,
            "--as-of",
            before,
            check=False,
        )
        say(f"--as-of: exit {done.returncode}: {(done.stderr or done.stdout).strip()[-160:]}")
        return (
            done.returncode != 0 and "locks-not-renewed" not in causes,
            f"{len(erased)} needed objects had no lock; --as-of exited {done.returncode}",
        )
