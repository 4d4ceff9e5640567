# A second output lost its header

A file that the job was given and has never written is not restored, since that could undo another's edit. But `resume 3>FILE` empties it, and what the script had written before the job was then lost.

An empty file has nothing to undo. So one that is open only for writing is restored if a new launcher finds it empty.
