"""Fixtures for tests that drive the built programs from outside. lab/harness/estate.py has the verbs.

Run some with: VARVE_BIN=build/dev/bin /usr/bin/python3 -m pytest tests/system/test_restore.py
A test that fails leaves its lab's files and logs, and says where. One that times out leaves only logs.
VARVE_TEST_SEED=N repeats what a test drew from `random`: a failure prints its N.
"""

import ctypes
import os
import random
import secrets
import shutil
import signal
import subprocess
import tempfile
import tomllib
import urllib.request
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import boto3
import botocore.config
import pytest

from lab.harness.estate import Lab
from lab.harness.exports import free_port
from lab.harness.programs import BIN, VARVE_LAB, Background, run, wait_until

CLONE_NEWNS = 0x20000

os.environ["PATH"] = f"{BIN}:{os.environ['PATH']}"
# Under nohup or in the background, the programs would ignore these too. Python's own call works only in the
# main thread, which a worker of xdist sometimes is not.
for ignored in (signal.SIGHUP, signal.SIGINT):
    if signal.getsignal(ignored) == signal.SIG_IGN:
        ctypes.CDLL(None).signal(ignored, None)

# With autogroups Linux shares the processor between sessions first, and each daemon of a lab has its own. In
# one session, all the workers' splitters, loads and restores together would count for as much as one etcd.
if "PYTEST_XDIST_WORKER" in os.environ and os.getpgid(0) != os.getpid():
    os.setsid()

# A new mount namespace copies every mount, and keeps its file system in use. So one test's namespace would
# put off another's unmount. Only this thread moves, with all that it starts.
if os.geteuid() == 0 and ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0:
    run("mount", "--make-rprivate", "/")

# Each takes one worker for three minutes or more.
SLOW_FILES = {
    *("attention", "collection", "etcd_members", "fill", "mirror", "object_lock", "recover", "restore"),
    *("restore_many", "revocation", "standby", "store_outages"),
}


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """The longest tests start first. Each file's other tests share a worker, and so their fixtures."""

    def turn(item):
        mark = item.get_closest_marker("long")
        if mark:
            return 0 if mark.kwargs.get("first") else 1
        return 2 if item.path.stem.removeprefix("test_") in SLOW_FILES else 3

    items.sort(key=turn)
    for item in items:
        if not item.get_closest_marker("long"):
            item.add_marker(pytest.mark.xdist_group(item.path.stem))


TIMED_OUT = pytest.StashKey[bool]()


def pytest_runtest_makereport(item, call):
    if error := call.excinfo:
        ran_out = error.errisinstance(subprocess.TimeoutExpired) or str(error.value).startswith("Timeout >")
        item.stash[TIMED_OUT] = ran_out


@pytest.fixture(autouse=True)
def seed():
    value = int(os.environ.get("VARVE_TEST_SEED") or secrets.randbits(32))
    print(f"VARVE_TEST_SEED={value}")
    random.seed(value)


def keep_only_logs(folder):
    """A lab whose owner was killed still runs."""
    for estate in list(folder.rglob("lab.json")):
        run(VARVE_LAB, "down", estate.parent, expect=None)
    for path in list(folder.rglob("*")):
        if path.is_file() and path.suffix not in (".log", ".jsonl") and path.stem != "sanitizer":
            with suppress(OSError):
                path.unlink()


@contextmanager
def scratch(request):
    folder = Path(tempfile.mkdtemp(prefix="varve-test-"))
    failures = request.session.testsfailed
    try:
        yield folder
    finally:
        for log in sorted(folder.rglob("*.log")) if request.session.testsfailed > failures else ():
            if "etcd" not in str(log.relative_to(folder)):
                print(f"--- {log}", *log.read_text(errors="replace").splitlines()[-15:], sep="\n")
    if request.session.testsfailed == failures:
        shutil.rmtree(folder)
    elif request.node.stash.get(TIMED_OUT, False):
        keep_only_logs(folder)


@pytest.fixture
def folder(request):
    """An empty folder with a short path."""
    with scratch(request) as path:
        yield path


@pytest.fixture
def make_lab(folder):
    """Starts a lab with the options of `varve-lab up`: make_lab(nodes=5, store_errors=0.1)."""
    with ExitStack() as labs:

        def make(**options):
            options.setdefault("journal_size", "256MiB")
            return labs.enter_context(Lab(Path(tempfile.mkdtemp(prefix="", dir=folder)), **options))

        yield make


@pytest.fixture
def lab(make_lab):
    """Three nodes, and the lab's store with its default faults."""
    return make_lab()


def open_bucket(url, access_key, secret_key):
    endpoint, name = url.rsplit("/", 1)
    session = boto3.Session(access_key, secret_key, region_name="us-east-1")
    config = botocore.config.Config(proxies={}, retries={"mode": "standard", "max_attempts": 10})
    return session.resource("s3", endpoint_url=endpoint, config=config).Bucket(name)


@pytest.fixture
def bucket_of():
    """Gives a lab's bucket, as a boto3 resource."""

    def bucket(lab):
        store = tomllib.loads(lab.kit.read_text())["store"]
        return open_bucket(store["url"], store["access_key"], store["secret_key"])

    return bucket


@contextmanager
def minio(folder, **bucket_options):
    """Gives the options that put a lab on MinIO."""
    if not shutil.which("minio"):
        why = "MinIO is not installed: with micromamba on PATH, scripts/test fetches it from conda-forge"
        (pytest.fail if os.environ.get("CI") else pytest.skip)(why)
    address, user, password = f"127.0.0.1:{free_port()}", "varve", secrets.token_hex(16)
    env = os.environ | {"MINIO_ROOT_USER": user, "MINIO_ROOT_PASSWORD": password}
    env |= {"MINIO_UPDATE": "off", "MINIO_CALLHOME_ENABLE": "off", "MINIO_BROWSER": "off"}

    def ready():
        with suppress(OSError):
            direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return direct.open(f"http://{address}/minio/health/cluster").status == 200

    command = (
        "minio",
        "server",
        "--quiet",
        "--address",
        address,
        "--certs-dir",
        folder / "certs",
        folder / "minio",
    )
    with Background(*command, log=folder / "minio.log", env=env):
        wait_until(ready, "MinIO")
        open_bucket(f"http://{address}/varve", user, password).create(**bucket_options)
        keys = {"AWS_ACCESS_KEY_ID": user, "AWS_SECRET_ACCESS_KEY": password}
        yield {"store": f"http://{address}/varve", "env": keys}


@pytest.fixture
def plain_minio(folder):
    """The options that put a lab on MinIO, in a bucket that keeps no versions."""
    with minio(folder) as options:
        yield options


@pytest.fixture
def locking_minio(folder):
    """The options that put a lab on MinIO, in a bucket that has Object Lock and no default retention."""
    with minio(folder, ObjectLockEnabledForBucket=True) as options:
        yield options


@pytest.fixture(scope="module")
def shared_lab(request):
    """One lab for a whole file of tests that break nothing. Each test names its own groups."""
    with scratch(request) as path, Lab(path, journal_size="256MiB") as lab:
        yield lab


@pytest.fixture(scope="module", params=["lab-store", "minio"])
def lab_on_each_store(request):
    """As `shared_lab`, once on the lab's store and once on an S3 server that we did not write."""
    with scratch(request) as path, ExitStack() as stack:
        options = stack.enter_context(minio(path)) if request.param == "minio" else {}
        yield stack.enter_context(Lab(path, journal_size="256MiB", **options))
