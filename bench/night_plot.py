"""Draws NAME.png from the NAME.json that bench.night wrote: /usr/bin/python3 -m bench.night_plot NAME.json"""

import json
import sys
from pathlib import Path

from matplotlib.figure import Figure


def plot(path: Path) -> None:
    night = json.loads(path.read_text())
    figure = Figure(figsize=(9, 9), layout="constrained")
    hosts, uplink, journals, lag, waits = figure.subplots(5, sharex=True)
    for axes, names in ((hosts, ("due", "acknowledged")), (uplink, ("carried",)), (waits, ("loud", "quiet"))):
        for name in names:
            axes.stairs(night[name], night["edges"], label=name, baseline=None)
    uplink.axhline(night["capacity"], color="grey", linestyle=":", label="capacity")
    for name in ("fullest", "emptiest"):
        journals.plot(night["edges"], night[name], label=name)
    lag.plot(night["edges"], night["lag"], label="highest")
    lag.plot(night["edges"], night["least_lag"], label="lowest loud")
    if night["case"] == "ample":
        lag.axhline(night["planned_lag"], color="grey", linestyle=":", label="planned peak")
    for index, gap in enumerate(night["gaps"]):
        lag.axvspan(*gap, color="red", alpha=0.06, linewidth=0, label=None if index else "a group's gap")

    hosts.set(
        ylabel="loud hosts, MB/s", ylim=0, title=f"A night: {night['case']}. A node dies at the dashes."
    )
    uplink.set(ylabel="uplink, MB/s", ylim=0)
    journals.set(ylabel="journals, % full", ylim=(0, 100))
    lag.set(ylabel="lag, s", ylim=0)
    waits.set(yscale="log", ylabel="p99 wait of a write, ms", xlabel="seconds")
    for axes in (hosts, uplink, journals, lag, waits):
        axes.axvline(night["killed"], color="black", linewidth=0.8, linestyle="--")
        axes.legend(loc="upper left", bbox_to_anchor=(1, 1))
    figure.savefig(path.with_suffix(".png"), dpi=90)


if __name__ == "__main__":
    plot(Path(sys.argv[1]))
