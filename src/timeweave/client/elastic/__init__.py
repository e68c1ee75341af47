"""`run`: a job that outlives its ranks, and the state that it keeps."""
