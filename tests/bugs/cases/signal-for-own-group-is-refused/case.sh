# Class: wrong-answer
# Promise: `as-linux`
# Happens: The program cancels a command by `killpg(getpgid(child))`, and its other children by `kill(0, SIGTERM)`.
#   Both calls fail with a warning, so the children run to their ends, and the status is 0.
# Control: The program runs natively.
build job
native=$(setsid -w "$dir/job") || unsure "it fails natively"
runner=("$ts" run --nodes 2 --)
[ -z "${CONTROL:-}" ] || runner=()
said=$(timeout -s KILL 60 setsid -w "${runner[@]}" "$dir/job")
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
