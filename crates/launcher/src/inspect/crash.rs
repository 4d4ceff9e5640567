//! What a crash leaves: one line, a backtrace, and a core if `ulimit -c` allows one.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use tessellate_report::debug::{Core, Map};
use tessellate_types::{
    Access, Addr, Extent, PAGE_SIZE, Prot, Region, Sharing, Size, Span, Tid, name_of_crash,
};
use tessellate_wire::inspection::{Crash, Finding, Inquiry, LastState, MOST_PIECES};

use super::{Inspection, PATIENCE};
use crate::board::Board;
use crate::live::LiveEpoch;
use crate::status::Crashed;
use crate::tell_user;

/// For when the program has ended with `status`, and the workers still have its memory.
/// Whatever fails here, that status stands.
pub fn examine_end(board: &Board, job: &LiveEpoch, status: u8) {
    let signal = i32::from(status) - 128;
    if name_of_crash(signal).is_none() {
        return;
    }
    let inspection = Inspection::of(job);
    let mut threads = BTreeMap::new();
    // Without one, the program has only exited with that status.
    let Some(crash) = inspection.take_remains(signal, &mut threads) else { return };
    let map = inspection.map().unwrap_or_default();
    let backtrace = map.stacks(std::slice::from_ref(&crash.portrait));
    let mut crashed = Crashed {
        summary: map.crash_line(&crash),
        backtrace: backtrace.lines().skip(1).map(|it| it.trim().into()).collect(),
        core: None,
    };
    let limit = job.origin().core_limit();
    if limit >= PAGE_SIZE && !board.is_stopping() {
        // Some threads were on their way between nodes.
        inspection.take_remains(signal, &mut threads);
        let directory = board.keeper.record().recipe.working_directory;
        let path = Path::new(&directory).join(format!("core.{}", job.origin().pid().0));
        let threads = Vec::from_iter(threads.into_values());
        match inspection.dump(board, (&path, limit), &map, &crash, &threads) {
            Ok(flaw) => {
                let flaw = flaw.map(|it| format!(", cut short: {it:#}")).unwrap_or_default();
                crashed.summary += &format!("; its core is {}{flaw}", path.display());
                crashed.core = Some(path.display().to_string());
            }
            Err(error) => crashed.summary += &format!("; cannot write its core: {error:#}"),
        }
    }
    board.scene.lock().crash = Some(crashed);
}

impl Inspection<'_> {
    fn take_remains(
        &self,
        signal: i32,
        threads: &mut BTreeMap<Tid, LastState>,
    ) -> Option<Box<Crash>> {
        self.ask_all(&Inquiry::Remains);
        let pick =
            |it| if let Finding::Remains(all, crash) = it { Some((all, crash)) } else { None };
        let answers = self.until(Instant::now() + PATIENCE).filter_map(pick);
        let (states, crashes): (Vec<_>, Vec<_>) =
            answers.take(self.job.mesh.nodes().into()).unzip();
        threads.extend(states.into_iter().flatten().map(|it| (it.thread, it)));
        crashes.into_iter().flatten().find(|it| it.signal == signal)
    }

    /// Returns why the core lacks some memory, if it does.
    fn dump(
        &self,
        board: &Board,
        (path, limit): (&Path, u64),
        map: &Map,
        crash: &Crash,
        threads: &[LastState],
    ) -> Result<Option<anyhow::Error>> {
        /// A larger one takes long enough for the user to wonder.
        const LARGE: u64 = 1 << 30;
        let file = File::options().write(true).create_new(true).mode(0o600).open(path);
        let file = file.with_context(|| path.display().to_string())?;
        // The program's last output may still need that disk.
        let disk = rustix::fs::fstatvfs(&file)?;
        let room = disk.f_bavail.saturating_mul(disk.f_frsize) / 2;
        let full = if room < limit { "it took half of the free disk" } else { "raise `ulimit -c`" };
        let (origin, limit) = (self.job.origin(), limit.min(room));
        let size = limit.min(self.job.usage.lock().iter().map(|it| it.resident_bytes).sum());
        if size > LARGE {
            tell_user(format_args!(
                "the program has crashed: writing a core of about {}",
                Size(size)
            ));
        }
        let command = (origin.pid(), &*origin.program(), &*board.status().command.join(" "));
        let mut core = Core::begin(file, limit, map, command, crash, threads)?;
        let mut write = |region: Region| {
            let pick = |it| if let Finding::Touched(all) = it { Some(all) } else { None };
            let touched = self.ask(Inquiry::Touched(region.span), pick)?;
            let pieces =
                |&run: &Span| Extent::covering(run).map(move |it| it.span().intersect(run));
            for pieces in Vec::from_iter(touched.iter().flat_map(pieces)).chunks(MOST_PIECES) {
                ensure!(!board.is_stopping(), "the job was told to stop");
                let pick = |it| if let Finding::Pages(all) = it { Some(all) } else { None };
                for run in self.ask(Inquiry::Pages(pieces.into()), pick)? {
                    ensure!(core.add(region, &run)?, "{full}");
                }
            }
            Ok(())
        };
        let written = contents(map, threads).into_iter().try_for_each(&mut write);
        core.finish()?;
        Ok(written.err())
    }
}

/// What Linux would dump. All that a backtrace needs comes first, in case the core is cut short.
fn contents(map: &Map, threads: &[LastState]) -> Vec<Region> {
    let is_dumped = |it: &&Region| {
        let (mapping, is_code) = (it.mapping, map.code_at(it.span.start).is_some());
        let may_differ =
            mapping.prot.covers(Prot::WRITE) || is_code && !mapping.prot.covers(Prot::EXEC);
        mapping.prot.allows(Access::Read)
            && mapping.sharing != Sharing::Forked
            && (mapping.file().is_none() || mapping.is_private_file() && may_differ)
    };
    let pointers = Vec::from_iter(threads.iter().map(|it| Addr(it.registers.rsp)));
    let mut regions = Vec::from_iter(map.regions.iter().filter(is_dumped).copied());
    regions.sort_by_cached_key(|it| {
        let is_stack = pointers.iter().any(|&pointer| it.span.contains(pointer));
        if is_stack { 0 } else { it.span.len() }
    });
    regions
}
