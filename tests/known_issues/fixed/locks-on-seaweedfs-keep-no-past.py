"""SeaweedFS dates a version anew whenever its lock is renewed. So after the packs are hidden, and renewed
once more, no `--as-of` restores them.

Right: a time from before they were hidden restores. `weed` must be on PATH.
"""

import contextlib
import random

import boto3
import os
import pathlib
import socket
import subprocess
import tempfile
import time

from case_lab import Lab, MiB, main, say, stamp


@contextlib.contextmanager
def seaweedfs():
    # It names sockets in /tmp after its ports, so cases that run at once need different ones.
    port = random.randrange(2000, 6000, 4)
    ports = [f"-{part}.port={port + n}" for n, part in enumerate(("s3", "master", "volume", "filer"))]
    with tempfile.TemporaryDirectory() as folder:
        os.environ.update(
            AWS_ACCESS_KEY_ID="varve",
            AWS_SECRET_ACCESS_KEY=os.urandom(16).hex(),
            AWS_EC2_METADATA_DISABLED="true",
            NO_PROXY="127.0.0.1",
            no_proxy="127.0.0.1",
        )
        server = subprocess.Popen(
            [
                "weed",
                "server",
                f"-dir={folder}",
                "-ip=127.0.0.1",
                "-s3",
                "-master.telemetry=false",
                "-volume.max=40",
                "-master.volumeSizeLimitMB=64",
                "-s3.port.iceberg=0",
                f"-filer.localSocket={folder}/f",
                f"-s3.localSocket={folder}/s",
                *ports,
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            cwd=folder,
        )
        try:
            for _ in range(600):
                with contextlib.suppress(OSError):
                    socket.create_connection(("127.0.0.1", port)).close()
                    break
                time.sleep(0.2)
            yield f"http://127.0.0.1:{port}"
        finally:
            server.kill()
            server.wait()
            for n in range(4):
                for left in pathlib.Path("/tmp").glob(f"seaweedfs-*-grpc-{port + n + 10000}.sock"):
                    left.unlink()


@main
def scenario():
    with seaweedfs() as url, Lab("--store", f"{url}/varve", "--set", "store.lock=180s") as lab:
        s3 = boto3.client("s3", endpoint_url=url, region_name="us-east-1")
        s3.put_bucket_versioning(Bucket="varve", VersioningConfiguration={"Status": "Enabled"})
        s3.put_object_lock_configuration(
            Bucket="varve", ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"}
        )
        lab.varve("group", "create", "g")
        wanted = os.urandom(4 * MiB)
        host = lab.protect("h", f"g/v={lab.primary('v', wanted)}")
        lab.varve("wait", "g", "--protected")
        lab.varve("wait", "g", "--shipped")

        def dates():
            listed = s3.list_object_versions(Bucket="varve", Prefix="packs/")["Versions"]
            return {
                (version["Key"], version["VersionId"]): str(version["LastModified"]) for version in listed
            }

        time.sleep(1.5)
        then = stamp()
        is_content = "locks-not-renewed" not in lab.varve("status", "--json", check=False).stdout
        time.sleep(1.5)
        for key, _ in dates():
            s3.delete_object(Bucket="varve", Key=key)
        before, end = dates(), time.monotonic() + 80
        while dates() == before and time.monotonic() < end:
            time.sleep(1)
        host.kill()
        lab.kill(*lab.nodes, *lab.etcd)
        assert dates().keys() == before.keys()
        say(
            f"T is {then}; the packs were dated {list(before.values())}, and are now dated "
            f"{list(dates().values())}"
        )

        time.sleep(1.5)
        codes = []
        for number, as_of in enumerate((then, stamp())):
            out = lab.dir / f"o{number}"
            done = lab.varve(
                "restore", "g@latest", "--to", out, "--from-store", lab.kit, "--as-of", as_of, check=False
            )
            say(f"restore --as-of {as_of}: exit {done.returncode}: {done.stderr.strip()[-200:]}")
            assert done.returncode or (out / "v.img").read_bytes() == wanted
            codes.append(done.returncode)
        return codes[0], (
            f"status {'was content with' if is_content else 'complained of'} the locks; --as-of T exited"
            f" with {codes[0]}, and --as-of the present with {codes[1]}"
        )
