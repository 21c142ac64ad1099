# The baseline

The first version that does the whole job: durable calls, moves, live queries across borders and resumes, on real
processes, checked by the bench. Nothing in it has been tuned. Later versions are measured against it.
