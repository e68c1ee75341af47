"""The store of three or five controllers. etcd orders the commits; the controllers keep them.

Raft assumes that a disk never forgets, and an old disk cannot be recognised from the inside. So no
etcd member here ever outlives its process, and its files are never opened twice:

- Each controller copies etcd's commits, in order, into its own SQLite file, its *mirror*. Nothing
  is acknowledged, or shown to a reader, until a majority of the mirrors have fsynced it.
- A controller that starts joins the running etcd cluster as a new learner with an empty log.
- If no cluster is running, all the controllers stop their members, and one founds a new cluster
  from the mirror that is in force: the next *generation*.

An earlier generation can live on among controllers that were out of reach. If it has few members,
it even has a quorum in etcd's eyes. So etcd's word alone is never enough:

- No controller that was halted for a later generation joins it: see `admission.Sponsors`.
- Every answer needs a majority of the controllers to be voting in it: see `roll_call`.
"""
