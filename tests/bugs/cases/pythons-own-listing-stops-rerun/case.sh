# Class: lost job
# Promise: docs/launching.md: "Run the same command in the same directory, and the job goes on"
# Shows: Python lists its script's directory to find modules. Another job's result appears there, and the same command is refused.
# Control: it is refused if the script lists that directory itself (last, below).
needs /usr/bin/python3
. "$lib/twice/lib.sh"
echo 'import glob; print("answer")' >script.py
begin 'run /usr/bin/python3 script.py'; stop; touch result slurm-5.out; again
[ "$outcome" = 0:answer ] || bug "the same command gave $outcome"
echo 'import glob; print(len(glob.glob("*.fq")))' >script.py
begin 'run /usr/bin/python3 script.py'; stop; touch a.fq; again
[ "$outcome" = 0:0 ] && bug "status 0, without the new sample"
holds "only the script's own listing counted"
