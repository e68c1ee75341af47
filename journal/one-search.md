# One search for whole jobs
