# A job's limits and ranks were read from its groups

Found by a tester, a model that had written none of the code. A file that was published for the first group imposed its `avoid_links` on the whole job, whose next new call got no schedule.
`topology apply` took seven of a host's eight ranks from a job whose groups each had one of them, and drains parted the racks of a job whose groups were each inside one.

**Cause.** A job with groups stored only a hash of its own hosts and ranks, and took its limits from its first plan.

**Fix.** It stores its hosts, ranks and limits, in place of the list of hosts that are in no group. Drains, topologies, pins and new calls are checked against those.
A job from 0.5.0, or one that names no hosts, is taken to have what its groups have.

**Tests.** `test_the_limits_of_a_file_for_the_first_group_are_not_the_jobs` and `test_a_job_keeps_the_ranks_and_routes_that_none_of_its_groups_has_alone`.

**Cost.** A drain that parts a submitted job's hosts is refused even if each of its groups stays whole.
