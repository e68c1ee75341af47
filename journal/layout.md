# Packages and import circles

## The problem

`client/` had 54 flat files, `client/torch/` 59, `protocol/agree/` 32 and `control/groups/` 28. A model that reviewed the design got lost in each.
Counting imports for types, 22 files of the client imported each other in a circle, and so did 19 of the PyTorch backend, 6 of the sender, 4 of the agent, 3 of the planner and 2 of the model.

## What was done

The files moved into packages with no change of code (f801415a). Those with opaque names, such as `muster` and `usher`, were named for what they hold.
`tests/test_imports.py` now fails on any circle of modules.

| Way to break a circle | Verdict |
|---|---|
| Merge its files | No. The client's would have made one of 6,000 lines |
| Pass callbacks in place of the owner | No. A handle would carry five bound methods, made at every call |
| **The part names what it needs of its owner, as a `Protocol`** | Chosen for handles, routes and watchers. It costs nothing at run time, and mypy checks it |
| **Move what both need to a third file** | Chosen for the checks of a topology, the backend's options and the planner's warm-up |

## What remains

The interfaces show how much the parts share: a `Work` needs 19 members of its `Runner`. That coupling is now visible, and no smaller.
Packages may still import each other both ways, as `client/buffers` and `client/session` do through `hazards.py`.
