//! Which paths we make up, and what is at each.

use std::os::unix::ffi::OsStringExt;
use std::path::Path;

use tessellate_allocator as allocator;
use tessellate_linux::Errno;
use tessellate_linux::calls::Fd;
use tessellate_types::Tid;

use super::process::Task;
use super::{Node, cpu, machine};
use crate::files::request::{Outcome, Request, Stop};

const OF_A_TASK: [&str; 13] = [
    "cgroup", "cmdline", "comm", "cpuset", "cwd", "environ", "exe", "fd", "maps", "mem", "stat",
    "statm", "status",
];
/// These describe the launching machine's namespaces, which really are the guest's.
const OF_THE_MACHINE: [&str; 7] =
    ["mountinfo", "mounts", "net", "ns", "root", "uid_map", "gid_map"];
/// Runtimes such as Java's try these as they start, and do without.
const NOT_MISSED: [&str; 3] = ["coredump_filter", "oom_adj", "oom_score_adj"];
const OF_THE_CPUS: [&str; 5] = ["kernel_max", "offline", "online", "possible", "present"];
const OF_THE_NUMA_NODES: [&str; 5] =
    ["has_cpu", "has_memory", "has_normal_memory", "online", "possible"];
const OF_A_NUMA_NODE: [&str; 4] = ["cpulist", "cpumap", "distance", "meminfo"];
const OF_A_TOPOLOGY: [&str; 7] = [
    "core_id",
    "core_siblings",
    "core_siblings_list",
    "die_id",
    "physical_package_id",
    "thread_siblings",
    "thread_siblings_list",
];

impl Request<'_> {
    /// Takes an absolute path without links. `None` if it is the kernel's to answer.
    pub fn look_up(&self, path: &[u8]) -> Outcome<Option<Node>> {
        if !path.starts_with(b"/proc/") && !path.starts_with(b"/sys/") {
            return Ok(None);
        }
        let path = String::from_utf8_lossy(path);
        let names: Vec<&str> = path.split('/').skip(1).collect();
        let (process, thread) = (self.caller.process.0, self.caller.thread.0);
        Ok(Some(match names[..] {
            _ if path == allocator::PATH => Node::text(|request| request.files.mapped.allocator()),
            ["proc", "cpuinfo"] => Node::text(|request| Ok(cpu::cpuinfo(&request.job.cluster))),
            ["proc", "meminfo"] => Node::text(|request| Ok(machine::meminfo(request.job))),
            ["proc", "stat"] => Node::text(|request| Ok(machine::stat(request.job))),
            ["proc", "self"] => Node::Link(process.to_string().into()),
            ["proc", "thread-self"] => Node::Link(format!("{process}/task/{thread}").into()),
            ["proc", id, ..] if id.parse() == Ok(self.job.pid.0) && self.is_orphans() => {
                return Err(Errno::ENOENT.into());
            }
            ["proc", id, ref rest @ ..] => match id.parse().ok().and_then(|id| self.owner(Tid(id)))
            {
                Some(process) => return self.in_process(Task { process, thread: None }, rest),
                None => return Ok(None),
            },
            ["sys", "devices", "system", "cpu", ref rest @ ..] => {
                in_cpus(self.job.cluster.cpus, rest).ok_or(Errno::ENOENT)?
            }
            ["sys", "devices", "system", "node", ref rest @ ..] => {
                in_numa_nodes(self.job.cluster.cpus, rest).ok_or(Errno::ENOENT)?
            }
            // One machine's limits say nothing of the cluster's.
            ["sys", "fs", "cgroup", _, ..] => return Err(Errno::ENOENT.into()),
            ["sys", "fs", "cgroup"] => Node::Directory(Vec::new()),
            _ => return Ok(None),
        }))
    }

    /// What to ask the kernel, for a path that is its to answer. To the kernel, an id of the job's may
    /// be nobody's, or a stranger's.
    pub fn for_kernel(&self, path: Vec<u8>) -> Vec<u8> {
        let is_jobs = |id| str::from_utf8(id).ok()?.parse().ok().and_then(|id| self.owner(Tid(id)));
        match Vec::from_iter(path.split(|&byte| byte == b'/'))[..] {
            [b"", b"proc", id, b"task", _, ref rest @ ..] | [b"", b"proc", id, ref rest @ ..]
                if is_jobs(id).is_some() =>
            {
                [&b"/proc/self/"[..], &rest.join(&b'/')].concat()
            }
            _ => path,
        }
    }

    fn is_orphans(&self) -> bool {
        self.caller.process != self.job.pid && self.job.has_program_gone()
    }

    /// The guest process that an id belongs to.
    fn owner(&self, id: Tid) -> Option<Tid> {
        if self.files.table(id).is_ok() {
            return Some(id);
        }
        [self.caller.process, self.job.pid]
            .into_iter()
            .find(|&it| self.job.threads(it).contains(&id))
    }

    fn in_process(&self, task: Task, names: &[&str]) -> Outcome<Option<Node>> {
        let table = self.files.table(task.process)?;
        let is_process = task.thread.is_none();
        Ok(Some(match *names {
            [] => Node::directory(OF_A_TASK.into_iter().chain(is_process.then_some("task"))),
            ["task"] if is_process => Node::directory(task.threads(self).iter().map(|id| id.0)),
            ["task", id, ref rest @ ..] if is_process => {
                let thread = id.parse().ok().map(Tid).filter(|id| task.threads(self).contains(id));
                let thread = Some(thread.ok_or(Errno::ENOENT)?);
                return self.in_process(Task { thread, ..task }, rest);
            }
            ["fd"] => {
                Node::directory(table.lock().iter().map(|(fd, _)| fd.0).filter(|&fd| fd >= 0))
            }
            ["fd", number] => {
                let file = number.parse().ok().and_then(|number| table.lock().get(Fd(number)).ok());
                Node::Descriptor(file.ok_or(Errno::ENOENT)?)
            }
            ["cwd"] => Node::Descriptor(table.lock().cwd.clone()),
            ["exe"] => Node::Link(self.job.program().canonicalize()?.into_os_string().into_vec()),
            ["cgroup"] => Node::line("0::/"),
            ["cpuset"] => Node::line("/"),
            ["comm"] => Node::Name(task),
            ["cmdline"] => Node::text(|request| Ok(terminated(&request.files.image.lock().args))),
            ["environ"] => Node::text(|request| Ok(terminated(&request.files.image.lock().env))),
            ["maps"] => Node::text(move |request| task.maps(request)),
            ["mem"] if task.process == self.caller.process => Node::Memory,
            ["mem"] => return Err(Stop::Refused("another process's `mem`".into(), Errno::EACCES)),
            ["stat"] => Node::text(move |request| task.stat(request)),
            ["statm"] => Node::text(move |request| task.statm(request)),
            ["status"] => Node::text(move |request| task.status(request)),
            [name, ..] if OF_THE_MACHINE.contains(&name) => return Ok(None),
            [name]
                if !NOT_MISSED.contains(&name) && Path::new("/proc/self").join(name).exists() =>
            {
                return Err(Stop::Refused(format!("/proc/self/{name}"), Errno::ENOENT));
            }
            _ => return Err(Errno::ENOENT.into()),
        }))
    }
}

fn terminated(strings: &[Vec<u8>]) -> Vec<u8> {
    strings.iter().flat_map(|string| string.iter().copied().chain([0])).collect()
}

/// One package, of cores with one thread each.
fn in_cpus(count: u32, names: &[&str]) -> Option<Node> {
    let number = |name: &str| name.strip_prefix("cpu")?.parse().ok().filter(|&cpu| cpu < count);
    Some(match *names {
        [] => {
            let cpus = (0..count).map(|cpu| format!("cpu{cpu}"));
            Node::directory(cpus.chain(OF_THE_CPUS.map(String::from)))
        }
        ["kernel_max"] => Node::line(count - 1),
        ["offline"] => Node::line(""),
        ["online" | "possible" | "present"] => Node::line(cpu::list(count)),
        [name, ref rest @ ..] => match (number(name)?, rest) {
            (_, []) => Node::directory(["node0", "online", "topology"]),
            (_, ["node0"]) => Node::Link(b"../../node/node0".into()),
            (_, ["online"]) => Node::line(1),
            (_, ["topology"]) => Node::directory(OF_A_TOPOLOGY),
            (_, ["topology", "die_id" | "physical_package_id"]) => Node::line(0),
            (_, ["topology", "core_siblings"]) => Node::line(cpu::mask(0..count, count)),
            (_, ["topology", "core_siblings_list"]) => Node::line(cpu::list(count)),
            (cpu, ["topology", "core_id" | "thread_siblings_list"]) => Node::line(cpu),
            (cpu, ["topology", "thread_siblings"]) => Node::line(cpu::mask(cpu..cpu + 1, count)),
            _ => return None,
        },
    })
}

/// One NUMA node, with all the CPUs and all the memory.
fn in_numa_nodes(cpus: u32, names: &[&str]) -> Option<Node> {
    Some(match *names {
        [] => Node::directory(OF_THE_NUMA_NODES.into_iter().chain(["node0"])),
        [name] if OF_THE_NUMA_NODES.contains(&name) => Node::line(0),
        ["node0"] => Node::directory(OF_A_NUMA_NODE),
        ["node0", "cpulist"] => Node::line(cpu::list(cpus)),
        ["node0", "cpumap"] => Node::line(cpu::mask(0..cpus, cpus)),
        ["node0", "distance"] => Node::line(10),
        ["node0", "meminfo"] => Node::text(|request| Ok(machine::numa_meminfo(request.job))),
        _ => return None,
    })
}
