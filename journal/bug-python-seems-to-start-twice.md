# Python seemed to start twice

**Showed.** A script checked a directory and listed it. After a sample was added there, the same command gave the old answer. That was so in a virtual environment, and where Python was the program itself.

**Cause.** [A start is known by the look for `pyvenv.cfg`](bug-import-hides-a-scripts-listing.md), and listings count for nothing until Python has come to its library. But its module `site` looks for that file again afterwards.
So the start began anew, and lasted into the script unless chance ended it.

**Fix.** Once a thread has come to Python's library, its start is over for good. That holds only after the look for `pyvenv.cfg`:
bash's looks at `bin/python3` before `exec python3` passed for the library at first, so that a new file beside the script had the same command refused.

**Test.** `tests/bugs/cases/python-seems-to-start-twice`.

**Cost.** A new file in a directory that a `.pth` file puts on the path may have the same command refused. So may one on the path of a Python that another has started by `os.execv`. `tessellate resume` goes on.
