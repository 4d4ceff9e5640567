# Class: lost job
# Promise: docs/launching.md: the same command is refused on any difference that the job saw, and `tessellate resume` goes on
# Shows: A child's Python script makes a file beside itself, and then imports a module. After a stop an unrelated file is put there, and the same command is refused.
#   The job must not be lost by that.
# Control: the script's own file refuses nothing (first, below).
needs /usr/bin/python3; . "$lib/twice/lib.sh"
echo 'import json; open("result", "w").close(); import csv; print(1)' >script.py
begin 'run touch -d yesterday . && /usr/bin/python3 script.py'; stop; again
[ "$outcome" = 0:1 ] || bug "with nothing new it gave $outcome"
rm result; begin 'run touch -d yesterday . && /usr/bin/python3 script.py'; stop; touch notes; refused notes 1
holds "it was refused, and resume went on"
