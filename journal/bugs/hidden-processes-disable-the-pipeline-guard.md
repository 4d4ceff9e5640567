# `hidden-processes-disable-the-pipeline-guard`

**Found by** a model that tested pipelines under Slurm and over ssh, and wrote none of the code.

**Showed.** a real Slurm's nodes mount /proc with hidepid=2, as sites do to keep users apart. An ordinary user's script has `set -e; tessellate run -- tool | gzip >out.gz; next step`. The time limit's warning stops the run. No guard was started, and nothing says so. The next step takes 30 of 60 lines, and Slurm says COMPLETED.

**Cause.** The script was known only by its parent's name, which `hidepid` hides.

**Fix.** Every run in a batch script has a guard (`crates/hosts/src/guard`). If the line of ancestors ends at one that is hidden, the last that can be seen is the script. See [the design](../operating/overseeing-a-script.md).

**Cost.** A batch script that takes no heed of a status is ended after a halt or a refusal too.

**Test.** `tests/bugs/cases/hidden-processes-disable-the-pipeline-guard`.
