# Class: lost-job
# Promise: `as-linux`
# Happens: The program tries a command that does not exist. Now and then the job halts, saying that two of its processes have one pid.
# Control: The command exists.
# Limit: 120
build try
"$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/try" "/bin/${CONTROL:+true}" || bug "status $?"
holds "it went on"
