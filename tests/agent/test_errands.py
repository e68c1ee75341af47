"""An agent's errands, against a stand-in for the controllers."""

import asyncio

from tests.agent.test_streams import on_loop, until
from timeweave.agent.errands import Errands
from timeweave.remote.messages import LinkReport, Registration


@on_loop
async def test_a_link_report_that_comes_as_the_last_one_ends_is_sent():
    errands, sent = Errands(None, Registration("a", 1, "127.0.0.1", 1)), []

    async def call(method, path, report):
        if not sent:
            asyncio.get_running_loop().call_soon(errands.report_links, LinkReport("w", {2: 0.5}))
        sent.append(report.factors)

    errands._call = call
    errands.report_links(LinkReport("w", {0: 0.1}))
    await until(lambda: len(sent) == 2)
    assert sent == [{0: 0.1}, {2: 0.5}]
