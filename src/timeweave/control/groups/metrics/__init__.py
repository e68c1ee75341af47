"""What agents report about running jobs and their links. It is in the leader's memory only."""
