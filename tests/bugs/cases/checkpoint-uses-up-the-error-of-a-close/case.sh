# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `written-behind`: a write that fails after the program was told that it succeeded halts the job.
# Happens: A program writes past its quota on a FUSE file system, while a checkpoint is saving that file. Natively its close fails. Here it succeeds.
#   The program reads zeroes back, and exits 0.
# Cause: FUSE tells of a lost write at the first close of any descriptor of the file. A checkpoint opens and closes it for each block.
# Control: The quota.
# Found by: a model that checked the promises under load, and wrote none of the code; the case is by the model that fixed it
# Limit: 150
. "$here/over-quota.sh"
begin SLOW_READS
at one
checkpoint & saver=$!
# The save takes 4 s.
sleep 1.5
touch one; at two
sleep .5
gone $saver && ! gone $job && unsure "the checkpoint ended too soon"
touch two
judge
