"""What a first copy, and a comparison, cost the host."""

import os

import pytest

from lab.harness.programs import MiB, run, wait_until


def cached(path):
    return int(run("fincore", "--noheadings", "--bytes", "--output=RES", path).stdout)


def test_a_copy_and_a_comparison_leave_the_page_cache_as_it_was(shared_lab):
    lab = shared_lab
    primary, content = lab.primary("uncached/v"), os.urandom(32 * MiB + 512)
    with primary.open("w+b", buffering=0) as file:
        file.write(content)
        os.fsync(file)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        if cached(primary):
            pytest.skip("this file system keeps its files in memory")
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
        os.pread(file.fileno(), 4 * MiB, 0)
    lab.create_group("uncached")
    lab.protect("uncached/v")
    lab.varve("verify", "uncached")
    assert 4 * MiB <= cached(primary) < 8 * MiB
    assert (lab.restore("uncached@latest") / "v.img").read_bytes() == content


def test_a_volume_keeps_at_most_six_files_open(shared_lab):
    shared_lab.create_group("frugal")
    host = shared_lab.protect("frugal/v", size=MiB)
    listing = ("ls", "-l", f"/proc/{host.pid}/fd")
    wait_until(lambda: 0 < run(*listing, expect=None).stdout.count("/frugal") <= 6, "its files to be closed")
