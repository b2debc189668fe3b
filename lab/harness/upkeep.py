"""An upkeep node for a lab whose nodes have `store.upkeep_node` set to `address`."""

from lab.harness.estate import Lab
from lab.harness.programs import VARVE, Background, wait_until


def start_upkeep_node(lab: Lab, address: str, **variables: str) -> Background:
    config, log = lab.dir / "upkeep.toml", lab.dir / "upkeep.log"
    lab.varve("node", "add", "upkeep", address, "--out", config, config=lab.root / "cluster.toml")
    node = Background(VARVE, "upkeep", "--config", config, log=log, env=lab.env | variables)
    wait_until(lambda: "ready" in log.read_text(), "the upkeep node")
    return node
