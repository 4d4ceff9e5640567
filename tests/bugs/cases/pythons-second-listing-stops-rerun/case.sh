# Class: lost job
# Promise: docs/launching.md: the same command goes on with a stopped job whose inputs are unchanged
# Shows: A child's Python script makes a file beside itself, and then imports a module. After a stop an unrelated file is put there, and the same command is refused.
#   `tessellate resume` and a requeue go on.
needs /usr/bin/python3; . "$lib/twice/lib.sh"
echo 'import json; open("result", "w").close(); import csv; print(1)' >script.py
begin 'run touch -d yesterday . && /usr/bin/python3 script.py'; stop; touch notes; again
[ "$outcome" = 0:1 ] && holds "it went on"
bug "it gave $outcome"
