# Class: lost job
# Promise: docs/launching.md: the same command is refused on any difference that the job saw, and `tessellate resume` goes on
# Shows: Python lists its script's directory to find modules. Another job's result appears there, and the same command is refused. The job must not be lost by that.
# Control: it goes on if nothing is new but its own log (first, below).
needs /usr/bin/python3
. "$lib/twice/lib.sh"
echo 'import glob; print("answer")' >script.py
begin 'run /usr/bin/python3 script.py'; stop; again 2>slurm-4.out
[ "$outcome" = 0:answer ] || bug "the same command gave $outcome: $(cat slurm-4.out)"
begin 'run /usr/bin/python3 script.py'; stop; touch result slurm-5.out; refused result answer
echo 'import glob; print(len(glob.glob("*.fq")))' >script.py
begin 'run /usr/bin/python3 script.py'; stop; touch a.fq; refused a.fq 0
holds "each was refused, and resume went on"
