import mmap
import os
import subprocess
import sys
import zlib

with open("data", "w+b") as file:
    file.truncate(64 << 20)
    early = None if os.environ.get("CONTROL") else mmap.mmap(file.fileno(), 0)
    status = subprocess.call(sys.argv[1:])
    print("checksum", zlib.crc32(early or mmap.mmap(file.fileno(), 0)))
sys.exit(status)
