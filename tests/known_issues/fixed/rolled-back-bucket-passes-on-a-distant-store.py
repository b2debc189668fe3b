"""A versioned bucket is put back to an earlier moment, and is read from 250 ms away. The reader lists the
hidden later catalogue at once. But it then reads every version of the owner's label, one after another, and
after 3 s gives up and takes the bucket for whole. Here the label has been stored again eight times, with its
own bytes. The kit's `latest` is old, with no warning.

Right: the restore has the last shipped write, or is refused. CONTROL=1 reads the same bucket with no delay.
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
from store_gateway import Gateway, send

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
        for listed in bucket.objects.all():
            listed.delete()
        for key in [*earlier, *["owners/0"] * 7]:
            bucket.put_object(Key=key, Body=earlier[key])

        def from_afar(*request):
            time.sleep(0 if os.environ.get("CONTROL") else 0.25)
            return send(URL, *request)

        lab.kit.write_text(lab.kit.read_text().replace(f"{URL}/varve", Gateway(from_afar).url))
        code, images = lab.restore("g@latest", from_store=True)
        has_it = images == {"v": last}
        return (
            code == 0 and not has_it,
            f"latest exits with {code}, {'with' if has_it else 'without'} the last write",
        )
