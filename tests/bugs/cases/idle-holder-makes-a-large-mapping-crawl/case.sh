# Class: hang
# Needs: plain use
# Promise: `as-linux`, `no-hang`: a program that works natively finishes here.
# Happens: A script makes a file of 64 MiB and maps it, as `numpy.memmap(mode="w+")` does, runs the job and waits. The program stores a header, works
#   for 3 s, and fills the file. That took 4 s before. Now it is not done in 40 s, though the script never touches its mapping meanwhile.
# Cause: crates/origin/src/files/mapped/copies.rs:93 makes the file direct, whatever its size, if few pages are held and another process could
#   store to it. It stays so while that process has it mapped, at 20 µs or a round trip for each access. Only read; the control fits.
# Fix: Save the pages, and go direct only once the other has stored; or go back to a copy when many accesses have met no change.
# Control: The script's mapping, which it makes only afterwards.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3. The build before these fixes holds in 3 of 3.
needs python3
build job
native=$(python3 "$here/holder.py" "$dir/job") || unsure "it fails natively"
said=$(python3 "$here/holder.py" timeout --foreground -s KILL 40 "$ts" run --nodes 2 -- "$dir/job")
status=$?
[[ $status != 137 && $status != 124 ]] || bug "not done after 40 s"
[ $status = 0 ] || unsure "status $status"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
