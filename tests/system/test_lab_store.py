"""The lab's store, as a stock S3 client sees it."""

import concurrent.futures
import contextlib
import io
import os
import subprocess
import time

import boto3
import botocore.config
import pytest
from botocore.exceptions import BotoCoreError, ClientError

CALM = {"latency": "0", "errors": "0", "list_delay": "0"}


@pytest.fixture
def store(tmp_path):
    """Starts a store with the given options, and returns a maker of clients."""
    with contextlib.ExitStack() as cleanup:

        def start(**options):
            flags = [f"--store-{name.replace('_', '-')}={value}" for name, value in (CALM | options).items()]
            keys = {"VARVE_STORE_ACCESS_KEY": "id", "VARVE_STORE_SECRET_KEY": "secret"}
            server = cleanup.enter_context(
                subprocess.Popen(
                    ["varve-lab", "s3", tmp_path, *flags],
                    env=os.environ | keys,
                    stdout=subprocess.PIPE,
                    text=True,
                )
            )
            cleanup.callback(server.kill)
            endpoint = server.stdout.readline().rsplit("/", 1)[0]
            return lambda secret="secret": boto3.client(
                "s3",
                endpoint_url=endpoint,
                region_name="us-east-1",
                aws_access_key_id="id",
                aws_secret_access_key=secret,
                config=botocore.config.Config(retries={"max_attempts": 0}, proxies={}),
            )

        yield start


def refusal(call, **arguments):
    with pytest.raises(ClientError) as caught:
        call(**{"Bucket": "varve"} | arguments)
    return caught.value.response["Error"]["Code"]


def keys(s3, operation="list_objects_v2", **arguments):
    pages = s3.get_paginator(operation).paginate(Bucket="varve", **arguments)
    return list(pages.search("[Contents[].Key, CommonPrefixes[].Prefix][] | [?@]"))


def test_ranges(store):
    s3, data = store()(), os.urandom(3_000_000)
    s3.put_object(Bucket="varve", Key="k", Body=data)
    for spec, expected in {
        "5-9": data[5:10],
        "-7": data[-7:],
        "100-9999999": data[100:],
        "0-1,4-5": data,
    }.items():
        assert s3.get_object(Bucket="varve", Key="k", Range=f"bytes={spec}")["Body"].read() == expected
    assert refusal(s3.get_object, Key="k", Range="bytes=3000000-") == "InvalidRange"


def test_refusals(store):
    client = store()
    assert refusal(client("wrong").put_object, Key="k", Body=b"x") == "SignatureDoesNotMatch"
    assert refusal(client().get_object, Key="k") == "NoSuchKey"
    assert refusal(client().get_object, Bucket="other", Key="k") == "NoSuchBucket"
    changed = client()
    changed.meta.events.register("before-send", lambda request, **_: setattr(request, "body", b"y"))
    assert refusal(changed.put_object, Key="k", Body=b"x") == "XAmzContentSHA256Mismatch"
    assert keys(client()) == []


@pytest.mark.parametrize("operation", ["list_objects", "list_objects_v2"])
def test_any_key_is_stored_listed_and_deleted(store, operation):
    s3 = store()()
    names = ["a", "a/b", "a/b/", "a//c", "b/../../x", "sp ace+%&<é", "long/" + "é" * 400]
    for name in names:
        s3.put_object(Bucket="varve", Key=name, Body=name.encode())
    assert [s3.get_object(Bucket="varve", Key=name)["Body"].read().decode() for name in names] == names
    assert keys(s3, operation, MaxKeys=2) == sorted(names)
    assert keys(s3, operation, MaxKeys=1, Prefix="a/", Delimiter="/") == ["a//", "a/b", "a/b/"]
    s3.delete_objects(Bucket="varve", Delete={"Objects": [{"Key": name} for name in names[1:]]})
    assert keys(s3, operation) == ["a"]


def test_multipart_upload(store):
    s3, data, copy = store()(), os.urandom(20 << 20), io.BytesIO()
    s3.upload_fileobj(io.BytesIO(data), "varve", "big")
    s3.download_fileobj("varve", "big", copy)
    assert copy.getvalue() == data
    upload = s3.create_multipart_upload(Bucket="varve", Key="left")["UploadId"]
    assert [each["Key"] for each in s3.list_multipart_uploads(Bucket="varve")["Uploads"]] == ["left"]
    s3.abort_multipart_upload(Bucket="varve", Key="left", UploadId=upload)
    assert "Uploads" not in s3.list_multipart_uploads(Bucket="varve")


def test_restic_which_signs_its_bodies_chunk_by_chunk(store):
    data = os.urandom(3_000_000)
    restic = ("restic", "--no-cache", "--repo", f"s3:{store()().meta.endpoint_url}/varve")
    keys = {"AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "secret", "RESTIC_PASSWORD": "test"}
    options = {"env": {"PATH": os.environ["PATH"]} | keys, "check": True, "capture_output": True}
    subprocess.run([*restic, "init"], **options)
    subprocess.run([*restic, "backup", "--stdin"], input=data, **options)
    assert subprocess.run([*restic, "dump", "latest", "stdin"], **options).stdout == data


def test_listings_lag_and_reads_do_not(store):
    store()().put_object(Bucket="varve", Key="old", Body=b"")
    s3 = store(list_delay="1h")()
    s3.put_object(Bucket="varve", Key="new", Body=b"x")
    s3.delete_object(Bucket="varve", Key="old")
    assert keys(s3) == ["old"]
    assert s3.get_object(Bucket="varve", Key="new")["Body"].read() == b"x"
    assert refusal(s3.get_object, Key="old") == "NoSuchKey"


def test_latency_and_shared_bandwidth(store):
    s3 = store(latency="200ms", bandwidth="4MB/s")()
    began = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(lambda key: s3.put_object(Bucket="varve", Key=key, Body=bytes(1_000_000)), "abcd"))
    assert time.monotonic() - began > 1.15


def test_nothing_lands_in_an_outage(store):
    s3 = store(errors="1")()
    codes = {refusal(s3.put_object, Key="k", Body=b"x") for _ in range(60)}
    assert "SlowDown" in codes and len(codes) > 1
    assert keys(store()()) == []


def test_quirks_include_short_bodies(store):
    store()().put_object(Bucket="varve", Key="k", Body=bytes(1000))
    s3, outcomes = store(quirks="1")(), set()
    for _ in range(150):
        try:
            assert s3.get_object(Bucket="varve", Key="k")["Body"].read() == bytes(1000)
        except ClientError as error:
            outcomes.add(error.response["ResponseMetadata"]["HTTPStatusCode"])
        except BotoCoreError as error:
            outcomes.add(type(error).__name__)
    assert outcomes >= {400, 409, "ConnectionClosedError"}
    assert outcomes & {"IncompleteReadError", "ResponseStreamingError"}
