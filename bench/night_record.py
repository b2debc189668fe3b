"""What was seen in one scaled night, and its plot."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np
from matplotlib.figure import Figure

from bench.common import MB
from lab.harness.load import Load
from lab.harness.points import SECOND


@dataclass(frozen=True)
class Sample:
    uploaded: int  # as the store counts
    lag: float  # the highest; NaN if any is unknown


@dataclass(frozen=True)
class Night:
    uplink: float
    burst_start: int
    burst_end: int
    killed: int
    samples: list[tuple[int, Sample]]
    loud: Load
    quiet: Load
    gaps: dict[str, list[tuple[int, int]]]

    def uploaded_by(self, time: int) -> int:
        return [sample.uploaded for at, sample in self.samples if at <= time][-1] - self.samples[0][
            1
        ].uploaded

    def reduction(self) -> float:
        written = int(self.loud.writes()["length"].sum() + self.quiet.writes()["length"].sum())
        return written / self.uploaded_by(self.samples[-1][0])

    def uplink_use(self, calm_lag: float) -> float:
        """From the first moment with more lag than `calm_lag` to the last."""
        behind = [at for at, sample in self.samples if sample.lag > calm_lag]
        carried = self.uploaded_by(behind[-1]) - self.uploaded_by(behind[0])
        return carried / (behind[-1] - behind[0]) * SECOND / self.uplink

    def backlog_at(self, time: int, reduction: float) -> float:
        """Host bytes that were journalled, and not yet uploaded."""
        journalled = 0
        for group, gaps in self.gaps.items():
            writes = (self.quiet if group == "quiet" else self.loud).writes(f"{group}/")
            protected = writes["ended"] <= time
            for start, end in gaps:
                protected &= (writes["ended"] <= start) | (writes["ended"] >= end)
            journalled += int(writes["length"][protected].sum())
        return max(0, journalled - reduction * self.uploaded_by(time))

    def dirty_at(self, time: int, group_size: int) -> int:
        """At most, in all the gaps that are open then."""
        dirty = 0
        for group, gaps in self.gaps.items():
            writes = (self.quiet if group == "quiet" else self.loud).writes(f"{group}/")
            for start, end in (gap for gap in gaps if gap[0] <= time < gap[1]):
                inside = (writes["ended"] > start) & (writes["ended"] < end)
                dirty += min(group_size, int(writes["length"][inside].sum()))
        return dirty


def plot(night: Night, title: str, planned_lag: float | None, path: Path) -> None:
    figure = Figure(figsize=(9, 8), layout="constrained")
    hosts, uplink, lag, latency = figure.subplots(4, sharex=True)
    origin = night.samples[0][0]
    times = np.array([at - origin for at, _ in night.samples]) / SECOND
    step = max(1, round(times[-1] / 200))
    edges = np.arange(0, times[-1], step)

    loud = night.loud.writes()
    for label, column in (("due", "due"), ("acknowledged", "ended")):
        sums, _ = np.histogram((loud[column] - origin) / SECOND, edges, weights=loud["length"].astype(float))
        hosts.stairs(sums / step / MB, edges, label=label, baseline=None)
    hosts.set_ylabel("loud hosts, MB/s")

    uploaded = np.interp(edges, times, [sample.uploaded for _, sample in night.samples])
    uplink.stairs(np.diff(uploaded) / step / MB, edges, label="carried", baseline=None)
    uplink.axhline(night.uplink / MB, color="grey", linestyle=":", label="capacity")
    uplink.set_ylabel("uplink, MB/s")

    lag.plot(times, [sample.lag for _, sample in night.samples], label="reported")
    if planned_lag:
        lag.axhline(planned_lag, color="grey", linestyle=":", label="planned peak")
    for index, (start, end) in enumerate(gap for gaps in night.gaps.values() for gap in gaps):
        span = ((start - origin) / SECOND, (end - origin) / SECOND)
        lag.axvspan(*span, color="red", alpha=0.06, linewidth=0, label=None if index else "a group's gap")
    lag.set_ylabel("lag, s")

    for label, load in (("loud", night.loud), ("quiet", night.quiet)):
        writes = np.sort(load.writes(), order="ended")
        parts = np.split(
            (writes["ended"] - writes["sent"]) / 1e6,
            np.searchsorted(writes["ended"], origin + edges * SECOND),
        )
        p99 = [np.percentile(part, 99) if len(part) else np.nan for part in parts[1:-1]]
        latency.stairs(p99, edges, label=label, baseline=None)
    latency.set(yscale="log", ylabel="p99 wait of a write, ms", xlabel="seconds")

    for axes in (hosts, uplink, lag, latency):
        axes.axvline((night.killed - origin) / SECOND, color="black", linewidth=0.8, linestyle="--")
        axes.legend(loc="upper right")
    for axes in (hosts, uplink, lag):
        axes.set_ylim(bottom=0)
    hosts.set_title(f"A scaled night: {title}. The dashed line is the death of a node.")
    figure.savefig(path, dpi=90)
