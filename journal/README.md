# The journal

Each entry is one design decision: the problem, the options with their numbers, and why one won. Its figures and file
names are those of its time. [The manual](../README.md#documentation) describes the product as it is.

[`bugs/`](bugs) has a file for each bug that has been found since 0.3.0: who found it, its cause, its fix and its test.

| Subject | Entries |
|---|---|
| Schedules | [the file](schedule-file.md), [the verifier](verifier.md), [periods](periods.md), [importing topologies](importers.md) |
| Planning an all-to-all | [the method](all-to-all-planner.md), [relays](relays.md), [varying counts](varying-counts.md), [keeping routes](sticky-routes.md) |
| Planning the others | [all-gather](gather-method.md), [reduce-scatter's buffers](reduce-scatter-buffers.md), [experts](experts.md), [several groups](groups-together.md), [hundreds of groups](joint-paths.md), [those in the service](joint-service.md), [priced trees and relays](priced-trees.md), [one search for whole jobs](one-search.md), [its repairs, guests and host order](whole-jobs-in-service.md), [its moves and certificates](cheap-ports-and-sealed-prices.md), [sooner repairs, and guests that add](repairs-and-guests.md) |
| Planning at the edges | [small messages](small-messages.md), [the cost of frames](frames-in-plans.md), [small jobs](small-jobs.md), [the exact solver](exact-solver.md), [time limits](time-limits.md), [placement](placement.md) |
| Moving bytes | [the rules in one place](loop-rules.md), [reflexes](reflexes.md), [a link's rate](link-rates.md), [silent peers](silent-peers.md), [the pump](pump.md), [a host's cost](hosts.md), [memory traffic](memory-traffic.md), [trees and relays](trees.md), [hosts outside a job](outside-hosts.md), [the loop on shared links](shared-links.md), [groups at their joint bound](ending-together.md), [TCP and UDP](transport.md), [steering over ECMP](steering.md), [real switches](real-switches.md), [first steps](first-steps.md), [queued calls](queued-calls.md), [the survey](survey.md), [bonds](bonds.md), [packing](packing.md), [large clusters](short-callbacks.md), [suspect links and dead switches](suspects.md), [a link beside its parallels](parallel-links.md), [sending with no route known](fans.md), [long links](long-links.md), [relays at real speed](planned-relays.md), [gathering reports](gathering.md), [a whole job of 2,048 hosts](whole-job.md), [pods with real bytes](real-pods.md), [a training job's mix](training-mix.md), [TCP's tail probes](tail-probes.md), [a slow uplink's healing](healing.md), [priorities](priorities.md), [doubts about one leaf](leaf-doubts.md), [a cut fibre](cut-fibre.md), [the transport of datagrams](datagrams.md), [one window for a rack's senders](lockstep.md), [datagrams' sockets](carrier.md), [turns of the pump's lock](lock-turns.md), [bursts](bursts.md), [rating links by datagrams](rating-datagrams.md), [a step's opening pace](opening-pace.md), [flaps and quiet rounds](flaps-and-quiet.md), [running whole jobs](running-whole-jobs.md), [a window for every byte](every-byte-passes-a-window.md), [paths that drop payloads](paths-that-drop-payloads.md), [nets and addresses](nets-and-addresses.md) |
| Agreeing | [the commit](agreement.md), [lost votes](lost-votes.md), [a fault's date](fault-dates.md), [one timer](one-timer.md), [one deadline](one-deadline.md), [the time lost to a dead host](silence.md), [hosts that have stopped](stopped-hosts.md), [false alarms under overload](overload.md), [the direct schedule](direct-schedule.md), [finding the root](finding-the-root.md), [reforming](reform.md), [restarting an agent](restarts.md), [between generations](between-generations.md), [short steps in C](leases.md), [paced steps in C](paced-leases.md), [votes by several ways](several-ways.md), [starting a wide job](wide-starts.md), [many groups](many-groups.md) |
| Clients | [a call](client-calls.md), [shared memory](shared-memory.md), [PyTorch](pytorch.md), [its tensors in shared memory](shared-tensors.md), [short dispatches](short-experts.md), [experts in two steps](experts-in-two-steps.md), [the layout](layout.md), [groups inside one host](one-host.md), [who owns the state](state.md), [spares and shards](spares.md), [who keeps the last copy](custody.md), [the same bits](same-bits.md), [overlap](overlap.md), [small calls after a pause](cold-calls.md), [a dispatch's first row](first-row.md), [a `Job`'s resume](resume.md), [one `run`](one-run.md), [who owns a buffer](buffer-owners.md), [one search for deadlocks](one-detector.md), [replicas of experts](balanced-experts.md), [marks](marks.md), [a `Job`'s rules](job-rules.md), [a rank and its state](rank-and-state.md) |
| Controllers | [replication](replication.md), [the queue](planning-queue.md), [shares](sharing.md), [replanning](replanning.md), [rollout](rollout.md), [credentials](credentials.md), [slow steps](why.md), [launch ids](launch-ids.md), [restores](restores.md), [joins](joins.md), [large groups](large-groups.md), [monitoring](monitoring.md), [revisions](revisions.md), [grants](grants.md), [one history](one-history.md), [sick hosts](sick-hosts.md), [moves](moves.md), [busy hosts](busy-hosts.md), [pending restores](pending-restores.md), [ended generations](ended-generations.md), [who goes on](who-goes-on.md), [a wide reform](wide-reform.md) |
| Checking | [the simulator](simulation.md), [rules for its runs](rules-for-simulated-runs.md), [the promises](promises.md), [those that were eased](eased-limits.md), [slow recoveries](slow-recoveries.md), [`run`](checking-run.md), [separate machines](separate-machines.md), [CI](ci.md), [the fault records of 0.7](fault-records-0.7.md), [of its fast paths](fault-records-fast-paths.md) [and of paced leases](fault-records-paced-leases.md), [a review of the fast paths](review-of-fast-paths.md), [and of paced leases and moves](review-of-paced-leases.md), [the last review of 0.7](last-review-0.7.md), [the last check of 0.7.0](last-check-0.7.md), the last check of 0.5.0: [faults](last-check.md), [reported bugs](last-check-scripts.md) and [upgrades](last-check-upgrades.md) |
| Measuring | [the testbed](testbed.md), [its delays](delay.md), [real speed](real-speed.md), [timing a step](timing-a-step.md), [the benchmark under `run`](bench-under-run.md), [the first run](first-run.md), [the figures of 0.5.0](final-figures.md), [those of 0.7.0 with real bytes](figures-0.7.md), [simulated and planning figures for 0.7.0](figures-0.7-simulated.md), [where earlier ones come from](figures.md), [where the time goes](where-the-time-goes.md), [what the fixes of 0.8.0 cost](costs-0.8.md) |

These designs were replaced by the pump and the closed loop. Commit 9c54b75 has their code.

| Entry | Design |
|---|---|
| [Pacing](pacing.md) | The root stretched each timetable, and roots told each other of their loads |
| [Repair](repair.md) | Late frames blamed a link, a probe tried it, and packet trains measured it |
| [Fast links](fast-path.md) | Python threads carried large frames |

[The first closed loop](loop.md) was replaced in its turn. Commit e205f21 has its code.
