# Class: broken promise
# Promise: a system call ends as it does natively
# Shows: the peer of a Unix socket closes half way through one `write`. The call should return its count. The program is killed by SIGPIPE.
#   Control: natively (part of this case) it returns.
# Seen: at 13fc655 too.
# Limit: 60
build job
timeout 20 "$dir/job" || unsure "the control failed"
timeout 30 "$ts" run --nodes 2 -- "$dir/job" || bug "status $?"
holds "the call returned"
