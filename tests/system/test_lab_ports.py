"""Nothing else gets a lab's ports, whatever of the lab is stopped."""

import socket

import pytest

from lab.harness.estate import Lab


def ports_of(lab):
    return {port for process in lab.processes() for port in process["ports"]}


def test_a_stopped_node_keeps_its_port_from_outgoing_connections(tmp_path):
    with Lab(tmp_path, nodes=2, journal_size="64MiB") as lab:
        lab.kill("node1")
        for port in lab.process("node1")["ports"]:
            with socket.socket() as outgoing, pytest.raises(OSError, match="in use"):
                outgoing.bind(("127.0.0.1", port))
        lab.start("node1")


def test_a_lab_that_is_down_comes_up_beside_a_newer_one(tmp_path):
    with Lab(tmp_path / "old", nodes=2, journal_size="64MiB") as old:
        old.lab("down")
        with Lab(tmp_path / "new", nodes=2, journal_size="64MiB") as new:
            assert not ports_of(old) & ports_of(new)
            old.lab("up")
