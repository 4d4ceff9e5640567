# Class: lost job
# Promise: docs/promises.md: "The same command then goes on from the last committed checkpoint"
# Shows: The scheduler keeps its logs in the directory that the program lists. The log of an earlier submission, or of another task, is taken for a new input.
# Control: it is refused if the program reads such files (last, below).
# Limit: 60
. "$lib/twice/lib.sh"
arguments=(samples)
mkdir samples; touch samples/{a.fq,1.log}
begin 'count samples/*.fq' 'read samples/a.fq'; stop; touch samples/{slurm-17.out,align_17_2.err}; again
[ "$outcome" = 0:1 ] || bug "the same command gave $outcome"
begin 'count samples/*.log' 'read samples/1.log'; stop; touch samples/2.log; again
[ "$outcome" = 0:1 ] && bug "status 0, without the log that is an input"
holds "only a new input stopped the same command"
