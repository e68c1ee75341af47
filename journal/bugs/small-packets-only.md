# A host that gets no large packets fails several steps before it is left out (open)

A lead from a tester, a model that had written none of the code. On four real agents, three all-gathers in a row failed, each in time. The third reform left that host out, 73 s after the fault.

**Causes.** A reform asks whether each host reaches the others with small datagrams, which pass. So that host goes only once it has been blamed twice running.
The first error named only hosts that lacked data. In one simulated all-gather the error named the right host, but the verdict blamed the healthy root. Why has not been traced.

**To try.** No fix has been tried. The question and its answer could be full packets, as the coordinator's echoes are. A network whose MTU is only misstated, and on which TCP
still works, must not lose its hosts by that.

**Tests.** `tests/simulation/test_small_packets_only.py`, both expected to fail. They show the question's answer and the blame, and no whole reform.
