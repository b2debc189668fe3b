"""How soon each kind of trouble is on the console's first screen and fires its alert, and how soon it goes.

    /usr/bin/python3 -m bench.attention

A real browser has the overview open at node3, and a real Prometheus scrapes node1 and node2. A cause counts
as shown once its fact, its remedy and its date are all in view without scrolling.
"""

import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from bench.common import ELSEWHERE, Scorecard, parser_for, scratch_lab
from lab.harness.estate import Lab
from lab.harness.programs import MiB, wait_until
from lab.harness.prometheus import Prometheus
from lab.harness.web import Console, open_browser

GROUPS_OF_A_HOST = 10
SIZE = 8 * MiB
PATIENCE = 180

TEXT_IN_VIEW = """
const found = document.querySelector(arguments[0]);
return found?.checkVisibility() && found.getBoundingClientRect().bottom <= innerHeight ? found.innerText : "";
"""

Action = Callable[[], object]


class Trial:
    def __init__(self, lab: Lab, console: Console, prometheus: Prometheus) -> None:
        self.lab, self.console, self.prometheus = lab, console, prometheus
        self.card = Scorecard()

    def in_view(self, selector: str) -> str:
        browser = self.console.browser
        return str(browser.execute_script(TEXT_IN_VIEW, selector))  # type: ignore[no-untyped-call]

    def fires(self, alert: str) -> bool:
        return bool(self.prometheus.ask(f'ALERTS{{alertname="{alert}", alertstate="firing"}}'))

    def time_until(self, holds: Action, name: str, began: float, most: float | None = None) -> None:
        wait_until(holds, name, PATIENCE, 0.2)
        self.card.add(name, time.time() - began, "s", most=most)

    def await_calm(self) -> None:
        wait_until(lambda: not self.lab.json("status")["attention"], "all to be well", PATIENCE, 0.5)
        self.console.wait(lambda: not self.in_view("#attention"))

    def run(self, cause: str, alert: str, harm: Action, mend: Action, most: float = 15) -> None:
        self.await_calm()
        entry = partial(self.in_view, f"[data-cause={cause}]")
        began = time.time()
        harm()
        self.time_until(entry, f"{cause}: on the first screen", began, most)
        line = next(each for each in self.lab.json("status")["attention"] if each["cause"] == cause)
        self.console.wait(lambda: all(text in entry() for text in (line["remedy"].replace("`", ""), "Since")))
        self.time_until(lambda: self.fires(alert), f"{cause}: {alert} fires", began)
        began = time.time()
        mend()
        self.time_until(lambda: not entry(), f"{cause}: gone once mended", began)
        self.time_until(lambda: not self.fires(alert), f"{cause}: {alert} ends", began)

    def lose_etcd(self, groups: int) -> None:
        members = self.lab.names("etcd")

        def check_and_mend() -> None:
            self.console.see(f"of {groups}", ".tiles")
            age = self.in_view("#age")
            self.card.add("etcd-down: age that the page gives itself", int(age.split()[1]), "s", most=15)
            self.console.open("#/group/g1")
            self.console.see("not-shipping", ".tiles")
            self.console.see("running")
            self.console.open("#/")
            self.console.see("No node can use etcd", "#attention")
            with ThreadPoolExecutor(len(members)) as pool:
                list(pool.map(self.lab.start, members))

        self.run("etcd-down", "VarveEtcdDown", lambda: self.lab.kill(*members), check_and_mend)

    def lose_own_node(self, how: str, harm: Callable[[str], None], mend: Callable[[str], None]) -> None:
        def says_its_age() -> bool:
            return "What is shown is from" in self.in_view("#problem")

        self.await_calm()
        began = time.time()
        harm("node3")
        self.time_until(says_its_age, f"the page's node is {how}: it says its age", began, 15)
        self.console.see("Groups protected", ".tiles")
        began = time.time()
        mend("node3")
        self.time_until(lambda: not says_its_age(), f"the page's node is {how}: fresh again", began)


def run_all(lab: Lab, groups: int) -> bool:
    names = [f"g{index}" for index in range(groups - 1)]
    lab.create_group("impatient", on_overload="gap")
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lab.create_group, names))
        volumes = [f"{name}/v" for name in names]
        shares = [volumes[at : at + GROUPS_OF_A_HOST] for at in range(0, len(volumes), GROUPS_OF_A_HOST)]
        first, second, *others = pool.map(lambda share: lab.protect(*share, size=SIZE), shares)
    impatient = lab.protect("impatient/v")
    lab.load(*others, rate="2MB/s", duration="1h", patience="10m")
    victim = second.volumes[0]
    lab.load(second, volumes=victim, bytes=SIZE, sequential=1).wait()

    def encrypt() -> None:
        lab.load(second, volumes=victim, bytes="2MB", rate="1MB/s", data="random", sequential=1).wait()

    token = lab.varve("token").stdout.strip()
    with (
        open_browser(lab.dir / "browser") as browser,
        Prometheus(lab, lab.dir / "prometheus", token, "10s") as prometheus,
    ):
        browser.set_window_size(1366, 768)
        console = Console(lab, browser)
        console.enter("token", token)
        console.see(f"{groups} of {groups}")
        trial = Trial(lab, console, prometheus)
        trial.run("splitter-stopped", "VarveSplitterDown", first.stop, first.start)
        trial.run("splitter-silent", "VarveSplitterDown", first.kill, first.start)
        trial.run("gap", "VarveGap", impatient.pause, impatient.resume)
        trial.run("node-down", "VarveNodeDown", partial(lab.kill, "node2"), partial(lab.start, "node2"))
        trial.run(
            "store-failing",
            "VarveStoreRefused",
            lambda: lab.set_store(errors=1),
            lambda: lab.set_store(errors=0),
        )
        dismiss = partial(lab.varve, "volume", "dismiss", victim, "--yes")
        trial.run("encryption-suspected", "VarveEncryptionSuspected", encrypt, dismiss, most=60)
        trial.lose_etcd(groups)
        trial.lose_own_node("frozen", lab.pause, lab.resume)
        trial.lose_own_node("dead", lab.kill, lab.start)
    return trial.card.missed


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("--groups", type=int, default=200, help="at least 22 (200)")
    args = parser.parse_args()
    with scratch_lab(args.scratch, ELSEWHERE, nodes=3) as lab:
        return int(run_all(lab, args.groups))


if __name__ == "__main__":
    sys.exit(main())
