# Busy hosts, and the time that a death costs

## A root that is behind
