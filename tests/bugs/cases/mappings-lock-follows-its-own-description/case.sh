# Class: wrong-answer
# Promise: `as-linux`: the program works as it does natively
# Shows: a mapping holds its description's `flock` when another mapping of the file goes, when it has been moved, and in a forked child. It holds no other's.
# Control: the native run, which is checked first.
build job; echo abc >data
"$dir/job" || unsure "it fails natively"
timeout 60 "$ts" run --nodes 2 --cores-per-node 1 -- "$dir/job" || bug "status $?"
holds "each lock lasted as long as its own mappings"
