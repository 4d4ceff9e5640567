//! Stops a process that was started natively, and reads from it what a checkpoint holds.
//!
//! The [`Original`] is only read, and runs on when it is dropped or this process dies. Once a job
//! has a checkpoint of it, it is turned into a [`Proxy`] for that job.
//!
//! - `process` checks and reads what belongs to the process as a whole, and `threads` and `affinity` the rest.
//! - `layout` has its mappings, `pages` their content, and `vdso` what must change in that.
//! - `descriptors` has its open files, and `transfers` the reads and writes that our stop cut short.
//! - `locks` looks for those that only a mapping holds.
//! - `planting` finds room in the original for the little code that we have it run.
//! - `signals` passes on those that come to it meanwhile.
//! - `leftover` ends an original that never became the proxy.
//! - `semaphores` looks for System V's, and for its message queues, which cannot come along.

mod affinity;
mod descriptors;
mod layout;
mod leftover;
mod locks;
mod original;
mod pages;
mod planting;
mod process;
mod proxy;
mod semaphores;
mod signals;
mod threads;
mod transfers;
mod vdso;

use std::fs::File;
use std::os::fd::OwnedFd;
use std::time::Duration;

use anyhow::{Result, ensure};
pub use leftover::Fingerprint;
pub use original::Original;
pub use pages::{Content, Pages};
pub use process::Command;
use procfs::process::Process;
pub use proxy::{Proxy, serve_as_proxy};
use tessellate_origin::AdoptedFiles;
use tessellate_tasks::AdoptedProcess;
use tessellate_types::{CpuModel, Region, Span};
use tessellate_wire::ThreadImage;

pub struct Snapshot {
    pub command: Command,
    pub fingerprint: Fingerprint,
    pub process: AdoptedProcess,
    /// Its descriptors that lead outside the job.
    pub given: Vec<(i32, OwnedFd)>,
    pub files: AdoptedFiles,
    pub image: Image,
}

/// What the nodes need.
pub struct Image {
    pub threads: Vec<ThreadImage>,
    pub cpu_time: Duration,
    pub peak_bytes: u64,
    pub regions: Vec<Region>,
    pub heap: Span,
    /// What every worker must reserve above its window.
    pub high_spans: Vec<Span>,
    pub pages: Pages,
    /// It has chosen code for this CPU, and may have made arrays with an entry for each of these.
    pub cpu_model: CpuModel,
    pub cpus: u32,
}

/// Whatever cannot be carried over. The user hears of as many at once as can be found.
#[derive(Default)]
struct Obstacles(Vec<String>);

impl Obstacles {
    fn add(&mut self, what: impl Into<String>) {
        let what = what.into();
        if !self.0.contains(&what) {
            self.0.push(what);
        }
    }

    fn check(&self) -> Result<()> {
        ensure!(self.0.is_empty(), "{}", self.0.join("; "));
        Ok(())
    }
}

/// Any stop disturbs the calls that it waits in, so what shows without one is refused first.
fn look_ahead(process: &Process) -> Result<()> {
    let mut obstacles = Obstacles::default();
    // It is running, so a thread, a mapping or a descriptor may go while we look.
    let _ = process::check(process, &mut obstacles);
    let _ = layout::read(process, &mut obstacles);
    let _ = descriptors::take(process, &mut obstacles);
    let _ = locks::check(process, &mut obstacles);
    obstacles.check()
}

/// Call it before starting any thread, and keep the original on this one.
pub fn freeze(pid: i32) -> Result<(Original, Snapshot)> {
    let mut obstacles = Obstacles::default();
    let process = process::open(pid)?;
    look_ahead(&process)?;
    let mut original = Original::freeze(&process)?;
    process::check(&process, &mut obstacles)?;
    process::check_threads(&process, &original, &mut obstacles)?;
    let mut layout = layout::read(&process, &mut obstacles)?;
    let descriptors = descriptors::take(&process, &mut obstacles)?;
    locks::check(&process, &mut obstacles)?;
    threads::check(&original, &layout, &mut obstacles)?;
    let left_behind = semaphores::check(&original, &mut obstacles)?;
    // Only now is it safe to have it make system calls.
    obstacles.check()?;
    original.plant_code()?;

    let (adopted, heap) = process::read(&process, &mut original, left_behind, &mut obstacles)?;
    layout.extend_stack(adopted.limits[libc::RLIMIT_STACK as usize][0]);
    layout.copy_lost_files(&original.memory)?;
    let mut pages = Pages::find(&process, File::try_clone(&original.memory)?, &layout)?;
    let mut own = layout.areas.iter().filter(|it| it.region.span != original.vdso);
    let generates_code = own.any(|it| it.region.mapping.may_have_generated_code());
    vdso::replace(&original, &mut layout, &mut pages)?;
    let threads = threads::read(&process, &mut original, &mut pages)?;
    let high_spans = layout.high_spans(heap, &mut obstacles);
    obstacles.check()?;

    let (command, stat) = (Command::of(&process)?, process.stat()?);
    let regions = layout.areas.iter().map(|it| it.region);
    let files = AdoptedFiles {
        own: descriptors.own,
        close_on_exec: descriptors.close_on_exec,
        non_blocking: descriptors.non_blocking,
        has_locks: descriptors.has_locks,
        mapped: layout.files,
        spans: regions.filter_map(|it| Some((it.mapping.file()?, it.span))).collect(),
        generates_code,
        cwd: descriptors::working_directory(pid)?,
        umask: process.status()?.umask.unwrap_or_default(),
        limit: adopted.limits[libc::RLIMIT_NOFILE as usize][0],
        image: command.image(stat.startstack),
    };
    let image = Image {
        threads,
        cpu_time: process::cpu_time(&stat),
        peak_bytes: process.status()?.vmhwm.unwrap_or_default() << 10,
        regions: Vec::from_iter(layout.areas.iter().map(|area| area.region)),
        heap,
        high_spans,
        pages,
        cpu_model: tessellate_sys::cpu::detect(),
        cpus: process::cpus()?,
    };
    // What we were lent in order to trace it is not the job's, and would keep the proxy out.
    tessellate_sys::capabilities::keep_only_those_of(pid)?;
    let (fingerprint, given) = (Fingerprint::of(&stat), descriptors.given);
    Ok((original, Snapshot { command, fingerprint, process: adopted, given, files, image }))
}
