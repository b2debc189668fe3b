"""One byte of a pack rots on MinIO's disk. MinIO notices, and refuses that object, as real stores do, rather
than send wrong bytes. Varve takes that for an outage: `check` never names the pack, the present is never
copied again, and every later point stays unrestorable.

Right: `check` exits with 6 and heals, so that `latest` restores (failures.md, retention.md). With CONTROL=1
the byte is changed by a PUT, so that MinIO sends the wrong bytes and refuses nothing.
"""

import contextlib
import json
import os
import pathlib
import secrets
import socket
import subprocess
import tempfile
import time
import urllib.request

import boto3

from case_lab import Lab, MiB, main, overwrite, say


@contextlib.contextmanager
def minio(**bucket_options):
    """Gives the URL of a fresh bucket, the bucket, and its folder. `minio` must be on PATH."""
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
            yield f"http://{address}/varve", bucket, pathlib.Path(folder, "d/varve")
        finally:
            server.kill()
            server.wait()


@main
def scenario():
    with minio() as (url, bucket, folder), Lab("--store", url) as lab:
        lab.varve("group", "create", "g")
        disk = lab.primary("v", os.urandom(4 * MiB))
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected", "--shipped")
        part = max(folder.glob("packs/*/*/part.1"), key=lambda file: file.stat().st_size)
        if os.environ.get("CONTROL"):
            pack = bucket.Object(f"packs/{part.parts[-3]}")
            content = bytearray(pack.get()["Body"].read())
            content[1000] ^= 1
            pack.put(Body=bytes(content))
        else:
            overwrite(part, bytes([part.read_bytes()[1000] ^ 1]), 1000)
        for attempt in (1, 2):
            done = lab.varve("check", "--read-data", check=False)
            say(
                f"check --read-data: exit {done.returncode}:"
                f" {' '.join((done.stdout + done.stderr).split())[-260:]}"
            )
        lab.write("h", "g/v", 3 * MiB, os.urandom(4096))
        say(lab.varve("wait", "g", "--shipped").stdout.strip())
        say(
            "attention:",
            [
                entry["cause"]
                for entry in json.loads(lab.varve("status", "--json", check=False).stdout)["attention"]
            ],
        )
        code, images = lab.restore("g@latest", from_store=True)
        return (
            code != 0 or images["v"] != disk.read_bytes(),
            f"check exited {done.returncode}, and then latest exited {code}",
        )
