"""Draws done.svg from the table in done.md. Run it with matplotlib installed: python3 journal/figures/done.py"""

from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).parent
# The title and the x axis of each panel.
PANELS = {
    "two": ("Two revocations, nine stores", "devices"),
    "storm": ("The storm: five revocations, 100 stores", "devices"),
    "saves": ("Eight devices, on virtual time", "small saves before the revocation"),
}
# Okabe and Ito's colours stay distinct for colour-blind readers.
LINES = {
    "7dbea82": {"color": "#cc79a7", "marker": "^", "label": "first working version"},
    "0.3.0": {"color": "#e69f00", "marker": "s", "label": "0.3.0"},
    "0.3.0, many": {"color": "#e69f00", "marker": "s", "mfc": "white", "ls": "", "label": "0.3.0, many machines"},
    "0.4.0": {"color": "#0072b2", "marker": "o", "label": "0.4.0"},
    "0.4.0, many": {"color": "#0072b2", "marker": "o", "mfc": "white", "ls": "", "label": "0.4.0, many machines"},
    "floor": {"color": "#555555", "ls": "--", "label": "floor, estimated"},
}


def points(panel: str, line: str) -> list[tuple[int, list[float]]]:
    """Each size, with the seconds of its runs in rising order."""
    text = (HERE / "done.md").read_text()
    rows = [[cell.strip() for cell in row.split("|")[1:]] for row in text.splitlines() if row.startswith("|")]
    return sorted((int(row[2].replace(",", "")), sorted(map(float, row[3].split(",")))) for row in rows if row[:2] == [panel, line])


def main() -> None:
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "done", "font.size": 10})
    figure, charts = plt.subplots(1, len(PANELS), figsize=(11, 4), sharey=True, layout="constrained")
    legend = {}
    for chart, (panel, (title, across)) in zip(charts, PANELS.items()):
        ticks = set()
        for line, style in LINES.items():
            if found := points(panel, line):
                sizes, runs = zip(*found)
                ticks.update(sizes)
                (legend[line],) = chart.plot(sizes, [seconds[len(seconds) // 2] for seconds in runs], **style)
                chart.vlines(sizes, [seconds[0] for seconds in runs], [seconds[-1] for seconds in runs], color=style["color"])
        chart.set(title=title, xlabel=across, xscale="log")
        chart.set_xticks(sorted(ticks), [f"{tick:,}" for tick in sorted(ticks)])
        chart.minorticks_off()
        chart.grid(color="#e5e5e5")
        chart.spines[["top", "right"]].set_visible(False)
    charts[0].set(ylabel="seconds from revoke to done, at worst", ylim=(0, None))
    figure.legend(handles=[legend[line] for line in LINES if line in legend], loc="outside lower center", ncols=6, frameon=False)
    figure.savefig(HERE / "done.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
