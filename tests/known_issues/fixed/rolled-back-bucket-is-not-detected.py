"""Whoever has the store's keys makes a versioned bucket as it was at an earlier moment. The kit's `latest` is
then old, with no warning, though the bucket's versions still show the later history.

Right: the restore has the last shipped write, or is refused. CONTROL=1 leaves the bucket alone.
"""

import contextlib
import os
import secrets
import subprocess
import tempfile
import time
import urllib.request

import boto3
from case_lab import Lab, MiB, main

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
        earlier = {}
        for listed in bucket.objects.all():
            with contextlib.suppress(bucket.meta.client.exceptions.NoSuchKey):
                earlier[listed.key] = listed.get()["Body"].read()
        lab.write("h", "g/v", 0, last := os.urandom(MiB))
        lab.varve("wait", "g", "--shipped")
        lab.kill(*lab.nodes, *lab.etcd)
        if not os.environ.get("CONTROL"):
            for listed in bucket.objects.all():
                listed.delete()
            for key, content in earlier.items():
                bucket.put_object(Key=key, Body=content)
        code, images = lab.restore("g@latest", from_store=True)
        has_it = images == {"v": last}
        return (
            code == 0 and not has_it,
            f"latest exits with {code}, {'with' if has_it else 'without'} the last write",
        )
