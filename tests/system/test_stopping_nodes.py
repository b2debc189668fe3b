"""A node that stops says why."""

import signal


def test_a_node_logs_that_a_signal_stopped_it(lab):
    lab.kill("node1", how=signal.SIGTERM)
    assert "stopping, as SIGTERM" in (lab.root / "logs" / "node1.log").read_text()
