# A script could succeed without coming back to its stopped run

Nothing tied a run's job to the script that had started it. Now the job's recipe holds a hash of the script's command, directory and array task.
A script that ends with 0 while a job with its hash has a checkpoint and no launcher gets 125, and the job is named.
The record says whether it has a checkpoint, since the launcher's note in `status.json` can be older than the commit.
