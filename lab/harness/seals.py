"""The seals on the values of etcd: see docs/format/log.md."""


def without_seal(stored: bytes) -> bytes:
    """For a value of etcd that is to be changed, or put under another key."""
    return stored[12:] if stored.startswith(b"\xffvs1") else stored
