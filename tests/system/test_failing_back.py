"""The manual's way to a second site and back. The first site's old disk never becomes `latest` unasked."""

import filecmp
import os
import re
import shutil
import time

from lab.harness.programs import MiB, wait_until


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


def assert_is_stale(lab, disk):
    state = lab.fresh_path("host")
    protect = ("protect", "--state", state, "--listen", f"unix:{lab.sockets}/old", f"g/v={disk}")
    assert "looks stale" in lab.varve(*protect, config=lab.host_config, expect=2).stderr


def is_marked(file):
    mark = "{}.{:09}".format(*divmod(file.stat().st_mtime_ns, 10**9)).encode()
    return "user.varve.restored" in os.listxattr(file) and os.getxattr(file, "user.varve.restored") == mark


def test_a_fill_marks_only_what_it_has_written_and_does_so_at_once(make_lab):
    lab = make_lab(store_latency="2ms-10ms", store_list_delay="0s")
    lab.create_group("g")
    disk, state = lab.primary("g/v"), lab.fresh_path("fill")
    work_and_stop(lab, lab.protect("g/v", size=4 * MiB))
    point = lab.bookmark("g", "b")
    disk.rename(disk.with_name("first"))

    def fill():
        server = lab.serve(point, "--fill", f"v={disk}", "--state", state)
        wait_until(lambda: "filled:" in server.log.read_text(), "the fill", 180)
        return server

    server = fill()
    assert is_marked(disk)
    server.client("g/v").pwrite(b"mine", 5000)
    assert is_marked(disk)
    time.sleep(0.05)  # So that the file's time moves.
    server.client("g/v").zero(4096, MiB)
    assert is_marked(disk)
    server.kill()
    assert fill().stop() == 0
    assert is_marked(disk)

    work_and_stop(lab, lab.protect("g/v"))
    old = disk.rename(disk.with_name("old"))
    (lab.restore("g@latest") / "v.img").rename(disk)
    work_and_stop(lab, lab.protect("g/v"))
    newest = disk.rename(disk.with_name("newest"))
    old.rename(disk)
    assert fill().stop() == 0
    assert not is_marked(disk)
    server = fill()
    server.client("g/v").pwrite(b"late", 5000)
    assert server.stop() == 0
    assert not is_marked(disk)
    assert_is_stale(lab, disk)
    assert_latest_is(lab, newest)


def test_only_a_restore_makes_an_old_disk_fresh(make_lab):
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

    os.utime(old, (time.time() + 10,) * 2)
    assert_is_stale(lab, old)
    assert_latest_is(lab, disk)

    content = shutil.copyfile(old, disk.with_name("copy"))
    disk.rename(disk.with_name("second"))
    lab.varve("restore", parting, "--onto", f"v={old.rename(disk)}", "--yes")
    lab.protect("g/v")
    assert_latest_is(lab, content)
