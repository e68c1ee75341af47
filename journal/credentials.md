# Launching without the secret

## The problem

A rank read the cluster's folder, so whoever could launch a job could also change the topology, publish, drain, and
join any other launch.

## Options

Only the last was built; the others failed on paper.

| Option | Trouble |
|---|---|
| The agent trusts a rank's user id, and speaks for it | Ids differ between machines and in containers, and two launches of one user are alike |
| One weaker token for all who launch | Anybody's launch can be joined by name |
| A record for each credential in the store | Agents would need a controller to admit a rank, so a subgroup could not start in an outage |
| A name, signed with the secret, that begins its groups' names (chosen) | Withdrawing it takes a list, below |

Both ends must check the name. With the controller alone, a rank could still attach to another's group at its agent,
since a subgroup forms without any controller.

At first `timeweave launch` gave each launch a name of its own. A program that was launched again under the same
`launch=` then began at step 0, which the promise checker caught. Launches that programs name now belong to the job.

The name of an agent's socket was derived from the secret. Changing it would have turned an old program's clear message
about protocols into "no agent answers", so the agent listens on the old name too.

A credential does not bind a job's name, because `connect(job=...)` is documented. So a launch can borrow another job's weight.

## Taking it back

This is how releases up to 0.6 did it. A [list of allowed grants](grants.md) has replaced it.

| Option | Trouble |
|---|---|
| Credentials expire | A leak stays open until then, and a long job dies at the date |
| A stored list of revoked names | The name can never be granted again |
| The list has a time for each name, and a token has its grant's | It [leaned on clocks](bugs/clock-skew.md) |
| The same with numbers, and a grant takes the one after the list's (chosen) | A grant must learn the list |

Agents get the list with a heartbeat, so they still admit a rank with no controller. Undated tokens count as the oldest.

A new secret needs a restart of everything. Two secrets at once would avoid that, but every frame's checksum and every datagram would
be tried under both, and the usual reason for a change is that the old one must stop working now.

## Limits

A revocation ends its launches at the agents' next heartbeat, and a secret's list holds 8,192 names. Without TLS a controller refuses to listen
beyond loopback. Nothing is unpickled, requests are capped, and uploads are decoded in a worker with a memory limit.
