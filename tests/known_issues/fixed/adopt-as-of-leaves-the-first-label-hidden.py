"""A versioned bucket has been adopted once. All its objects are then hidden, and `adopt --as-of` takes a time
from after that, so it puts back only what it has asked for. That leaves `owners/0` hidden for good, by which
other commands tell that a bucket has history. So a node's config is not renewed while the cluster is down.

Right: it is renewed. CONTROL=1 takes a time from before the objects were hidden.
"""

import contextlib
import os
import secrets
import subprocess
import tempfile
import time
import urllib.request

import boto3
from case_lab import Lab, MiB, main, say, stamp

URL = "http://127.0.0.1:9000"


def start_minio():
    """It ends with the case's namespaces."""
    folder, secret = tempfile.mkdtemp(), secrets.token_hex(16)
    os.environ.update(
        AWS_ACCESS_KEY_ID="varve", AWS_SECRET_ACCESS_KEY=secret, AWS_EC2_METADATA_DISABLED="true"
    )
    os.environ.update(MINIO_ROOT_USER="varve", MINIO_ROOT_PASSWORD=secret, no_proxy="127.0.0.1")
    os.environ.update(MINIO_UPDATE="off", MINIO_CALLHOME_ENABLE="off", MINIO_BROWSER="off")
    subprocess.Popen(
        ["minio", "server", "--quiet", "--address", URL[7:], "--certs-dir", f"{folder}/c", f"{folder}/d"],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    while True:
        with contextlib.suppress(OSError):
            urllib.request.urlopen(f"{URL}/minio/health/cluster")
            return boto3.resource("s3", endpoint_url=URL, region_name="us-east-1")
        time.sleep(0.2)


@main
def scenario():
    bucket = start_minio().create_bucket(Bucket="varve")
    bucket.Versioning().enable()
    with Lab("--store", f"{URL}/varve") as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        lab.kill(*lab.nodes, *lab.etcd)
        with Lab("--kit", lab.kit) as second:
            second.varve("adopt", "--yes", "--fence")
        time.sleep(1)
        before = stamp()
        time.sleep(1)
        for listed in bucket.objects.all():
            listed.delete()
        time.sleep(1)
        with Lab("--kit", lab.kit) as third:
            third.varve(
                "adopt", "--yes", "--fence", "--as-of", before if os.environ.get("CONTROL") else stamp()
            )
            third.varve("check")
            say([listed.key for listed in bucket.objects.filter(Prefix="owners/")])
            third.kill(*third.nodes)
            words = ("credentials", "renew", third.home / "config/node1.toml")
            done = third.varve("--config", third.home / "cluster.toml", *words, check=False)
            say(done.stderr)
            return done.returncode, f"the renewal exits with {done.returncode}"
