"""The manual's way to a second site and back. The first site's old disk never becomes `latest` unasked."""

import filecmp
import os
import re
import shutil
import time

from lab.harness.programs import MiB


def assert_latest_is(lab, image):
    assert filecmp.cmp(lab.restore("g@latest") / "v.img", image, shallow=False)


def work_and_stop(lab, host):
    lab.load(host, bytes="1MiB").wait()
    host.stop()
    lab.wait("g", "shipped")


def test_failing_back_with_the_old_disk_still_there(make_lab):
    first = make_lab(store_latency="2ms-10ms", store_list_delay="0s")
    first.create_group("g")
    old_disk, old_state = first.primary("g/v"), first.fresh_path("host")
    work_and_stop(first, first.protect("g/v", size=4 * MiB, state=old_state))
    first.kill(*first.names("node"), *first.names("etcd"))

    second = make_lab(kit=first.kit)
    second.varve("adopt", "--yes")
    (second.restore("g@latest") / "v.img").rename(second.primary("g/v"))
    newest = second.primary("g/v")
    work_and_stop(second, second.protect("g/v"))
    second.kill(*second.names("node"), *second.names("etcd"))

    back = make_lab(kit=first.kit)
    back.varve("adopt", "--yes")
    protect = ("protect", "--state", old_state, "--listen", f"unix:{back.sockets}/old", f"g/v={old_disk}")
    refusal = back.varve(*protect, config=back.host_config, expect=2).stderr
    assert "looks stale" in refusal
    assert_latest_is(back, newest)

    back.varve("restore", "g@latest", "--to", back.primary("g/v").parent)
    work_and_stop(back, back.protect("g/v"))
    before = back.bookmark("g", "before")
    assert_latest_is(back, back.primary("g/v"))

    # An answer counts only for what it was asked about.
    consent = re.compile(r"--supersede ([^`]+)`")
    refusal = back.varve(
        *protect, "--supersede", consent.search(refusal)[1], config=back.host_config, expect=2
    ).stderr
    back.start_varve(*protect, "--supersede", consent.search(refusal)[1], "--config", back.host_config)
    back.wait("g", "protected")
    assert_latest_is(back, old_disk)
    assert filecmp.cmp(back.restore(before) / "v.img", back.primary("g/v"), shallow=False)


def test_only_a_restore_makes_an_old_disks_content_fresh(make_lab):
    lab = make_lab(store_latency="2ms-10ms", store_list_delay="0s")
    lab.create_group("g")
    disk = lab.primary("g/v")
    host = lab.protect("g/v", size=4 * MiB)
    lab.load(host, bytes="1MiB").wait()
    parting = lab.bookmark("g", "parting")
    host.stop()
    old = disk.rename(disk.with_name("old"))
    (lab.restore(parting) / "v.img").rename(disk)
    work_and_stop(lab, lab.protect("g/v"))

    touched = lab.restore(parting) / "v.img"
    for stale in (old, touched, shutil.copyfile(old, disk.with_name("copy"))):
        os.utime(stale, (time.time() + 10,) * 2)
        state = lab.fresh_path("host")
        protect = ("protect", "--state", state, "--listen", f"unix:{lab.sockets}/old", f"g/v={stale}")
        assert "looks stale" in lab.varve(*protect, config=lab.host_config, expect=2).stderr
    assert_latest_is(lab, disk)

    (lab.restore(parting) / "v.img").rename(disk)
    lab.protect("g/v")
    assert_latest_is(lab, old)
