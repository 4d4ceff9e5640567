# Class: broken promise
# Promise: docs/failures.md: "The stores are emptied when the program ends by itself."
# Shows: A job is stopped, and goes on with --store, as it is advised to if its mirrors are too small. At its end those must be empty too.
# Limit: 120
. "$here/../one-bad-mirror-stops-all-commits/hosts.sh"
hosts a b
"${run[@]}" -- "$dir/waiter" "$dir/go" & job=$!
within 40 checkpoint || unsure "no checkpoint"
kill -TERM $job; ends 30 $job && [ $status = 143 ] || unsure "it did not stop"
segments() { find $(mirror a) $(mirror b) -name '*-node*' | grep .; }
segments || unsure "the mirrors hold nothing"
mkdir "$dir/scratch"; touch "$dir/go"
"${run[@]}" --store "$dir/scratch" -- "$dir/waiter" "$dir/go" || bug "it did not go on"
! segments || bug "the mirrors still hold the job's memory"
holds "the mirrors are empty"
