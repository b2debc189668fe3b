"""A group makes a checkpoint, and gets a bookmark while it is idle. The next segment is then lost.

Right: the bookmark can be restored, as it could before that segment was written.
"""

import os
import time
import tomllib

import boto3
from case_lab import Lab, MiB, main

SEGMENTS_IN_A_SPAN = 48


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "0s") as lab:
        store = tomllib.loads(lab.kit.read_text())["store"]
        endpoint, name = store["url"].rsplit("/", 1)
        session = boto3.Session(store["access_key"], store["secret_key"], region_name="us-east-1")
        bucket = session.resource("s3", endpoint_url=endpoint).Bucket(name)

        def ship_a_write():
            lab.write("h", "g/v", 0, os.urandom(4096))
            return shipped()

        def shipped():
            lab.varve("wait", "g", "--protected", "--shipped")
            return {found.key for found in bucket.objects.filter(Prefix="timelines/")}

        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        while len(ship_a_write()) < SEGMENTS_IN_A_SPAN:
            pass
        time.sleep(3)
        lab.varve("bookmark", "create", "g", "idle")
        before = shipped()
        assert lab.restore("g@idle", from_store=True)[0] == 0
        for key in ship_a_write() - before:
            bucket.Object(key).delete()
        code, _ = lab.restore("g@idle", from_store=True)
        return code != 0, f"a restore of the earlier bookmark exits with {code}"
