# Destroying a group broke those split from it

Found by a tester, a model that had written none of the code. Every call on the child failed, where Gloo's lives on.

**Cause.** Closing a Timeweave group closes its subgroups.

**Fix.** A process group's subgroup is not closed with it.

**Test.** `a_split_group_outlives_its_parent` in `tests/torch_backend/like_gloo.py`.
