# Starts a job on two standing nodes whose stores share drive 0, and takes a checkpoint.
. "$here/drives.sh"
plug_in 0 "$dir/shared"
for n in 0 1; do
  mkdir -m 700 "$dir/shared/s$n" "$dir/s$n" && mount --bind "$dir/shared/s$n" "$dir/s$n" || unsure "cannot mount a directory"
done
start_daemons 2
start 4; checkpoint || unsure "no checkpoint"
