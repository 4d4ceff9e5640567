//! The files in `/proc/PID` that report on the guest.

use std::fmt::Write;

use rustix::fs::{major, minor};
use rustix::process::{getegid, geteuid, getgid, getuid};
use tessellate_linux::calls::Survey;
use tessellate_linux::cores_in;
use tessellate_rollback::OpenFile;
use tessellate_types::{Backing, PAGE_SIZE, Prot, Region, Sharing, Span, Tid};

use super::cpu;
use super::machine::ticks;
use crate::files::request::{Outcome, Request, Stop};

#[derive(Clone, Copy)]
pub struct Task {
    pub process: Tid,
    /// `None` for the process as a whole.
    pub thread: Option<Tid>,
}

fn survey<'a>(request: &'a Request) -> Outcome<&'a Survey> {
    request.survey.as_ref().ok_or(Stop::NeedsSurvey)
}

/// The size of the mappings that allow `prot`.
fn mapped_bytes(survey: &Survey, prot: Prot) -> u64 {
    let regions = survey.regions.iter().filter(|region| region.mapping.prot.covers(prot));
    regions.map(|region| region.span.len()).sum()
}

/// The size of the address space. The heaps' sizes are rough, and leave out their own records.
fn address_bytes(survey: &Survey) -> u64 {
    survey.sizes[0].max(survey.usage.resident_bytes)
}

impl Task {
    pub fn threads(self, request: &Request) -> Vec<Tid> {
        request.job.threads(self.process)
    }

    pub fn name(self, request: &Request) -> String {
        String::from_utf8_lossy(&self.swap_name(request, None).unwrap_or_default()).into_owned()
    }

    pub fn swap_name(self, request: &Request, new: Option<&[u8]>) -> Option<Vec<u8>> {
        request.job.swap_name(self.process, Tid(self.id()), new)
    }

    fn id(self) -> i32 {
        self.thread.unwrap_or(self.process).0
    }

    fn parent(self, request: &Request) -> i32 {
        request.job.table.lock().parent_of(self.process).0
    }

    /// Those that it has been confined to, if any.
    fn cores(self, request: &Request) -> Vec<u32> {
        let table = request.job.table.lock();
        let mask = table.processes.get(&self.process).and_then(|process| {
            process.affinities.get(&process.find_thread(self.process, Tid(self.id()))?)
        });
        mask.map(|mask| cores_in(mask)).unwrap_or_default()
    }

    fn is_stopped(self, request: &Request) -> bool {
        request
            .job
            .table
            .lock()
            .processes
            .get(&self.process)
            .is_some_and(|it| it.stopped_by.is_some())
    }

    pub fn stat(self, request: &Request) -> Outcome<String> {
        let survey = survey(request)?;
        let cpu = match self.thread {
            None => survey.usage.cpu,
            Some(thread) if thread == request.caller.thread => survey.thread_cpu,
            // Only its own node knows. Let it have an equal share.
            Some(_) => survey.usage.cpu / self.threads(request).len().max(1) as u32,
        };
        let [group, session] = request.job.table.lock().group_and_session(self.process);
        // Numbered as in proc(5). The rest are zero.
        let known = [
            (4, self.parent(request) as u64),
            (5, group.0 as u64),
            (6, session.0 as u64),
            (14, ticks(cpu)),
            (18, 20),
            (20, self.threads(request).len() as u64),
            (23, address_bytes(survey)),
            (24, survey.usage.resident_bytes / PAGE_SIZE),
            (25, u64::MAX),
            (28, request.files.image.lock().stack_pointer.0),
            (38, libc::SIGCHLD as u64),
            (39, self.cores(request).first().map_or(0, |&core| core.into())),
            (47, survey.heap.start.0),
        ];
        let field = |number| known.iter().find(|(known, _)| *known == number).map_or(0, |f| f.1);
        let fields: String = (4..=52).map(|number| format!(" {}", field(number))).collect();
        let state = if self.is_stopped(request) { 'T' } else { 'R' };
        Ok(format!("{} ({}) {state}{fields}\n", self.id(), self.name(request)))
    }

    pub fn statm(self, request: &Request) -> Outcome<String> {
        let survey = survey(request)?;
        let [all, code, data] =
            [address_bytes(survey), mapped_bytes(survey, Prot::EXEC), survey.sizes[1]]
                .map(|bytes| bytes / PAGE_SIZE);
        Ok(format!("{all} {} 0 {code} 0 {data} 0\n", survey.usage.resident_bytes / PAGE_SIZE))
    }

    pub fn status(self, request: &Request) -> Outcome<String> {
        let survey = survey(request)?;
        let cpus = request.job.cluster.cpus;
        let cores = Some(self.cores(request)).filter(|cores| !cores.is_empty());
        let cores = cores.unwrap_or_else(|| (0..cpus).collect());
        let size = |bytes: u64| format!("{:>8} kB", bytes >> 10);
        let ids = |real, effective| format!("{real}\t{effective}\t{effective}\t{effective}");
        let (mapped, resident) = (address_bytes(survey), survey.usage.resident_bytes);
        let rows = [
            ("Name", self.name(request)),
            ("Umask", format!("{:04o}", request.files.table(self.process)?.lock().umask)),
            ("State", if self.is_stopped(request) { "T (stopped)" } else { "R (running)" }.into()),
            ("Tgid", self.process.0.to_string()),
            ("Pid", self.id().to_string()),
            ("PPid", self.parent(request).to_string()),
            ("TracerPid", "0".into()),
            ("Uid", ids(getuid().as_raw(), geteuid().as_raw())),
            ("Gid", ids(getgid().as_raw(), getegid().as_raw())),
            ("VmPeak", size(mapped.max(survey.usage.peak_resident_bytes))),
            ("VmSize", size(mapped)),
            ("VmHWM", size(resident.max(survey.usage.peak_resident_bytes))),
            ("VmRSS", size(resident)),
            ("VmData", size(survey.sizes[1])),
            ("VmSwap", size(0)),
            ("Threads", self.threads(request).len().to_string()),
            ("Cpus_allowed", cpu::mask_of(|core| cores.contains(&core), cpus)),
            ("Cpus_allowed_list", cpu::list_of(&cores)),
            ("Mems_allowed_list", "0".into()),
        ];
        Ok(rows.map(|(label, value)| format!("{label}:\t{value}\n")).concat())
    }

    pub fn maps(self, request: &Request) -> Outcome<String> {
        let survey = survey(request)?;
        survey.regions.iter().map(|region| describe(request, survey.heap, *region)).collect()
    }
}

/// One line of `maps`.
fn describe(request: &Request, heap: Span, Region { span, mapping }: Region) -> Outcome<String> {
    let (offset, device, inode, name) = match mapping.backing {
        Backing::File { file, offset } => {
            let Some(file) = request.files.mapped.reader(file) else { return Ok(String::new()) };
            let inode = request.files.translation().inode(file.inode);
            (offset, inode.device, inode.number, file.shown_path()?)
        }
        _ if span.contains(request.files.image.lock().stack_pointer) => (0, 0, 0, "[stack]".into()),
        _ if span.overlaps(heap) => (0, 0, 0, "[heap]".into()),
        _ => (0, 0, 0, Vec::new()),
    };
    let rights = [(Prot::READ, 'r'), (Prot::WRITE, 'w'), (Prot::EXEC, 'x')];
    let mut line = format!("{:08x}-{:08x} ", span.start.0, span.end.0);
    line.extend(
        rights.map(|(right, letter)| if mapping.prot.covers(right) { letter } else { '-' }),
    );
    line.push(if mapping.sharing == Sharing::Private { 'p' } else { 's' });
    write!(line, " {offset:08x} {:02x}:{:02x} {inode} ", major(device), minor(device))
        .expect("a string takes any text");
    let column = if name.is_empty() { 0 } else { 73 };
    Ok(format!("{line:<column$}{}\n", String::from_utf8_lossy(&name)))
}
