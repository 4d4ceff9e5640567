# A refused `resume` left a hole in a shared log

A restore cut the file at once, but moved its offset only when the program's descriptors were made again. A refusal in between left the offset beyond the end.

Now whatever shortens a file also brings back each inherited offset that is beyond its new end. And a restore that is refused still gives
the warning that names the file with the log's end.
