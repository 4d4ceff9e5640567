# Class: lost job
# Promise: docs/launching.md: the same command goes on with a stopped job whose inputs are unchanged
# Shows: A child's Python script makes a file beside itself, and then imports a module. After a stop an unrelated file is put there, and the same command is refused.
#   `tessellate resume` and a requeue go on.
# Cause: Python lists its script's directory again whenever that has changed, and crates/origin/src/files/observed.rs excuses only the first listing.
# Tried: its calls are those of `os.path.isdir` and `os.listdir`, so to excuse them would let a new input pass.
needs /usr/bin/python3; . "$lib/twice/lib.sh"
echo 'import json; open("result", "w").close(); import csv; print(1)' >script.py
begin 'run touch -d yesterday . && /usr/bin/python3 script.py'; stop; touch notes; again
[ "$outcome" = 0:1 ] && holds "it went on"
bug "it gave $outcome"
