"""The HTML page, as a real browser lays it out."""

import html
import json
import os
import re
import shutil
import subprocess
from dataclasses import replace

import pytest
from msgspec.structs import replace as changed

from benchmarks import clusters
from timeweave.plan import api
from timeweave.report.explanation import explain
from timeweave.report.measured import Measured, Run, Step
from timeweave.report.page import render_page

BROWSER = next(
    filter(None, map(shutil.which, ("chromium", "chromium-browser", "google-chrome"))), ""
)
pytestmark = pytest.mark.skipif(not BROWSER, reason="Chromium is not installed")

# Added to a copy of the page, to report what the browser made of it.
PROBE = """<script>
const all = (selector, within = document) => [...within.querySelectorAll(selector)];
const box = element => element.getBoundingClientRect();
const cross = (a, b) =>
  a.left + 1 < b.right && b.left + 1 < a.right && a.top + 1 < b.bottom && b.top + 1 < a.bottom;
const overlaps = [], clipped = [];
for (const svg of all("svg")) all("text", svg).forEach((text, i, texts) => {
  const [own, frame] = [box(text), box(svg)];
  if (own.left < frame.left - 1 || own.right > frame.right + 1 || own.bottom > frame.bottom + 1)
    clipped.push(text.textContent);
  if (texts.slice(i + 1).some(other => cross(own, box(other)))) overlaps.push(text.textContent);
});
document.title = JSON.stringify({
  overlaps, clipped,
  smallest_px: Math.min(...all("svg text").map(text => box(text).height)),
  too_wide: document.documentElement.scrollWidth > innerWidth,
  cables: all(".cable").length, slow: all(".slow").length, steps: all(".step").length,
  hosts: all(".host title").map(title => title.textContent),
  headings: all("h2").map(heading => heading.textContent),
  foreign: all("script, img, iframe, link, [src], [href], [onload], [onerror]").length - 1,
});
</script>"""


def in_browser(page, folder):
    (folder / "page.html").write_text(page + PROBE, encoding="utf-8")
    flags = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync"]
    flags += ["--disable-background-networking", "--disable-component-update", "--dump-dom"]
    flags += ["--window-size=1280,900", f"--user-data-dir={folder / 'profile'}"]
    flags += ["--no-sandbox"] * (os.geteuid() == 0)
    command = [BROWSER, *flags, (folder / "page.html").as_uri()]
    dom = subprocess.run(command, capture_output=True, text=True, timeout=120, check=True).stdout
    return json.loads(html.unescape(re.search("<title>(.*?)</title>", dom)[1]))


def test_the_page_is_readable_at_256_hosts(tmp_path):
    workload = clusters.build("larchmont-degraded")
    steps = [Step(-1, 9.0, warm_up=True), Step(0, 1.08), Step(1, None), Step(2, 1.04)]
    measured = Measured("timeweave", steps, "all-to-all", 256, [Run("gloo", [Step(0, 4.2)])])
    seen = in_browser(render_page(explain(*api.plan(workload), measured)), tmp_path)
    assert (seen["overlaps"], seen["clipped"], seen["too_wide"]) == ([], [], False)
    assert seen["smallest_px"] >= 10
    assert (len(seen["hosts"]), seen["cables"], seen["slow"], seen["steps"]) == (256, 640, 1, 3)
    assert {"Links over time", "Planned against measured"} <= set(seen["headings"])
    assert seen["foreign"] == 0


def test_names_stay_text(tmp_path):
    def odd(name):
        return f"</title><img src=x onerror=1>\"'&amp; ü {name}"

    torus = clusters.torus(3)
    topology = replace(
        torus,
        hosts=tuple(changed(host, name=odd(host.name)) for host in torus.hosts),
        links=tuple(changed(k, tail=odd(k.tail), head=odd(k.head)) for k in torus.links),
    )
    workload = clusters.whole_cluster(topology, "all-gather", 9 << 20)
    seen = in_browser(render_page(explain(*api.plan(workload))), tmp_path)
    assert sorted(seen["hosts"]) == sorted(topology.names)
    assert (seen["foreign"], seen["overlaps"], seen["clipped"]) == (0, [], [])
