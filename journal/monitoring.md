# Metrics of jobs and links, and tests of the deployment files

The metrics had each agent's last step, but no job's slowest steps, no link's use, and nothing on the time that faults cost. Those are what an operator of
the main job watches.

## Where each figure is taken

| Figure | Options | Chosen, and why |
|---|---|---|
| Step times | Every host, or each group's root | The root. It already knows when the last rank called, and one histogram a host would be 2,048 copies of the same step |
| Totals | Kept by agents, or by the leader from what is new in each heartbeat | The leader. Roots move at each reform, so their totals would fall, and every heartbeat would carry every job that had ever run. The cost is that a lost heartbeat loses its 3 s |
| Use of links | Each host's counted bytes; the schedule's bytes times the steps; the coordinator's loads | The coordinator's. A host of a group of 1,024 touches thousands of links, which by estimate is tens of megabytes for the leader at each round of heartbeats. The schedule is wrong just when a link is bad. The loads include rerouting, but leave out short calls and resends |
| Lost time | A sum of what agents report, or a union of spans | The union. Every host reports the same outage, and a job's groups overrun together, so a sum can be hundreds of times the wall time |

Only the chosen designs were built. A wrong guess: the first histogram was labelled with the step's title, which holds its sizes, so that every new size made
30 new series. The test with a real Prometheus found it. The label is now the title's first word.

## Deployment files

No container engine or Kubernetes was at hand. The test plays a kubelet instead: it reads the manifests, and runs each pod's command with its mounts and variables
in namespaces of its own. Writing the manifests showed that `/v1/health` answers 200 even when a controller is not ready, which a readiness probe cannot use, so
`/v1/ready` was added. The manifests passed kubernetes-validate 1.37 in its strict mode.

The test's first run failed though its log showed no error. The ranks printed their result in several unbuffered writes to one pipe, which is the likely cause, and they now
print it in one.
