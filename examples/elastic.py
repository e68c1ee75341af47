"""Fits a line, on ranks that may be lost and come back. Each rank draws its own batches."""

import numpy as np

import timeweave

state = timeweave.State(replicated={"weights": np.zeros(2)})


def compute(group, state):
    x = np.random.default_rng([state.step, group.rank]).normal(size=64)
    error = state["weights"][0] * x + state["weights"][1] - (3 * x + 1)
    gradient = np.array([error @ x, error.sum()]) / len(x)
    group.all_reduce(gradient, gradient, op="avg")
    return gradient


def apply(state, gradient):
    state["weights"] -= 0.05 * gradient


timeweave.run(state, compute, apply, steps=500)
print(state["weights"].round(3))
