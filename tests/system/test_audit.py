"""Whatever gives out data or rights leaves an entry that names all that it touched, and prints no secret."""

from lab.harness.exports import free_port
from lab.harness.programs import wait_until


def test_reads_and_new_rights_are_audited(make_lab):
    lab = make_lab(store_latency="1ms-5ms", store_errors=0)
    for group in ("wiki", "payroll"):
        lab.create_group(group)
    lab.protect("wiki/v", "payroll/v")
    member, address = lab.dir / "member.toml", f"127.0.0.1:{free_port()}"
    for words, action, named in (
        (
            ("restore", "wiki", "payroll", "--at=latest", "--to", lab.dir / "out"),
            "read-history",
            "wiki payroll",
        ),
        (("bookmark", "create", "payroll", "for-host-lab1"), "grant-point", "payroll@for-host-lab1"),
        (("etcd", "add", address, "-o", member), "add-etcd-member", address),
        (("credentials", "renew", member), "issue-certificate", "etcd4"),
        (("etcd", "remove", address), "remove-etcd-member", address),
    ):
        lab.varve(*words, config=lab.root / "cluster.toml")

        def is_audited():
            return any(each["action"] == action and named in each["detail"] for each in lab.json("audit"))

        wait_until(is_audited, action)

    malformed = "--set=store.proxy=http://user:sesame@127.0.0.1:port"
    refusal = lab.varve("check", "--from-store", lab.kit, malformed, expect=None).stderr
    assert "store.proxy" in refusal and "sesame" not in refusal
