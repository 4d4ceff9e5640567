# Class: wrong-answer
# Needs: plain use (a home directory that is near its quota)
# Promise: `child-files`: a failed write that may have been the child's halts the job.
# Happens: As in `spare-log-takes-a-childs-quota`, but the child removes a file of 1 MiB after its write has failed. Our trial write then succeeds, and the job gives 0.
# Control: The state directory, and so the spare, is outside the quota.
command='head -c 1M /dev/zero >scrap; head -c 46M /dev/zero >out; rm scrap'
. "$lib/cases/spare-log-takes-a-childs-quota/case.sh"
