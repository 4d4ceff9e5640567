# Any user could take a job's directory away

**Showed.** A job was accepted below a directory of mode 777. Another user renamed it, and its checkpoint was gone. By moving it deeper, they could also make
the fence's paths end in a tree of their own.

**Cause.** Only the owners of the directories on the way were checked. The fence climbed to the root by a fixed number of `..`.

**Fix.** `run` refuses a place below a directory that all can reach and write, and that is not sticky (`ours::check_above`). One that holds our own binary
passes, since its writers can run what they like as the user anyway. A project's directory must go on working, so its members can still move a job, as they can its output.
There the fence now takes a link to `/proc/self/task/PID/fd/N`, its own descriptor of the root. That is right wherever the directory is,
and leads nowhere for other processes. No job's listings show it. If no link can be made, it climbs as before.

**Cost.** Such a place, as a container's scratch volume may be, needs `chmod +t`. A tool that follows links finds a dangling one in a job below a project's directory.

**Test.** `tests/bugs/cases/job-directory-can-be-renamed-by-others`, and `a_fence_that_others_move_deeper_leads_to_the_same_names_until_it_is_taken_over`.
