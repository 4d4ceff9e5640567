# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`: /proc gives the process's memory. Shasta logs `VmPeak` as its peak.
# Happens: VmPeak, VmSize and VmData are 8 TiB, since they count the addresses that our allocator sets aside. An unlimited stack adds 64 GiB.
# Control: the native run, which gives the figures. The allocators differ, so a tenth either way is allowed.
build sizes
ulimit -Ss hard
"$dir/sizes" >"$dir/native" || unsure "it fails natively"
"$ts" run --nodes 2 -- "$dir/sizes" >"$dir/ours" || unsure "the job did not finish"
paste "$dir/native" "$dir/ours" | tee "$dir/both"
wrong=$(awk '$1 != $3 || $4 < $2 * .9 || $4 > $2 * 1.1 { print $1, "is", $4, "MiB, and natively", $2; exit }' "$dir/both")
[ -z "$wrong" ] || bug "$wrong"
holds "all sizes are as on Linux"
