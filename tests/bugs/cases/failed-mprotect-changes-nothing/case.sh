# Class: broken-promise
# Promise: `as-linux`: `mprotect` is marked full.
# Happens: An `mprotect` that fails with EACCES changes nothing. Linux changes what lies before the forbidden part.
# Control: The program runs natively.
build job
native=$(setsid -w "$dir/job") || unsure "it fails natively"
runner=("$ts" run --nodes 2 --)
[ -z "${CONTROL:-}" ] || runner=()
said=$(timeout -s KILL 60 setsid -w "${runner[@]}" "$dir/job")
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
