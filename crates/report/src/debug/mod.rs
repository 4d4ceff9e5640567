//! Backtraces and cores, for a program that hangs or has crashed.

mod core;
mod unwind;

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::PathBuf;

use tessellate_figures::{Area, Place};
use tessellate_types::{Addr, Backing, Region, Tid, name_of_crash};
use tessellate_wire::inspection::{Crash, Portrait};

pub use self::core::Core;
use self::unwind::{Frame, Unwinder};
use crate::{Location, Symbols, counted};

const SIGBUS_AND_SIGSEGV: [i32; 2] = [7, 11];
/// The `si_code` of a fault whose address the CPU does not give.
const SI_KERNEL: i32 = 0x80;
const LISTED_THREADS: usize = 8;

/// The program's address space.
#[derive(Default)]
pub struct Map {
    /// In ascending order.
    pub regions: Vec<Region>,
    /// By id. Those that hold no code have an empty path.
    pub files: Vec<PathBuf>,
}

impl Map {
    fn place(&self, addr: Addr) -> Place {
        let after = self.regions.partition_point(|it| it.span.end <= addr);
        let region = self.regions.get(after).filter(|it| it.span.contains(addr));
        let area = match region.map(|it| (it.span, it.mapping.backing)) {
            Some((span, Backing::File { file, offset })) => {
                Area::File { file, offset: offset + (addr - span.start) }
            }
            Some((span, Backing::Zeroes)) => Area::Anonymous(span),
            None => Area::Unknown,
        };
        Place { addr, area }
    }

    /// The file of code that is mapped there, and the offset in it.
    pub fn code_at(&self, addr: Addr) -> Option<(&PathBuf, u64)> {
        let Area::File { file, offset } = self.place(addr).area else { return None };
        let path = self.files.get(file.0 as usize).filter(|it| !it.as_os_str().is_empty())?;
        Some((path, offset))
    }

    /// Threads that are in the same function, by the same calls, are listed together.
    pub fn stacks(&self, portraits: &[Portrait]) -> String {
        let mut unwinder = Unwinder::new(self);
        let mut groups = BTreeMap::<_, (Vec<Tid>, Vec<Frame>)>::new();
        for portrait in portraits {
            let frames = unwinder.frames(portrait);
            let callers = frames[1..].iter().map(|it| it.pc);
            let key = Vec::from_iter([frames[0].function].into_iter().chain(callers));
            groups.entry(key).or_insert((Vec::new(), frames)).0.push(portrait.thread);
        }
        let mut groups = Vec::from_iter(groups.into_values());
        groups.iter_mut().for_each(|(threads, _)| threads.sort_unstable());
        groups.sort_by_key(|(threads, _)| (threads.len(), threads[0]));
        let mut symbols = Symbols::default();
        let describe = |(threads, frames): &(Vec<Tid>, Vec<Frame>)| {
            let mut text = threads_line(threads);
            for (depth, location) in self.locate(&mut symbols, frames).iter().enumerate() {
                let _ = write!(text, "\n  #{depth:<2} {location}");
            }
            text
        };
        Vec::from_iter(groups.iter().map(describe)).join("\n")
    }

    /// One line. The vendor's code may only have called the library in which it happened.
    pub fn crash_line(&self, Crash { signal, fault, portrait }: &Crash) -> String {
        let frames = Unwinder::new(self).frames(portrait);
        let places = self.locate(&mut Symbols::default(), &frames);
        let mut line = format!("{} in {}", name_of_crash(*signal).unwrap_or("?"), portrait.thread);
        let is_access = |it: &(i32, Addr)| SIGBUS_AND_SIGSEGV.contains(signal) && it.0 != SI_KERNEL;
        if let Some((_, address)) = fault.filter(is_access) {
            let _ = write!(line, ", for address {:#x}", address.0);
        }
        let _ = write!(line, ", at {}", places[0]);
        let is_libc = |it: &Location| it.mapping.starts_with("libc.") || it.in_file.is_none();
        if let Some(caller) = places.iter().find(|it| !is_libc(it)).filter(|_| is_libc(&places[0]))
        {
            let _ = write!(line, ", called from {caller}");
        }
        line
    }

    fn locate(&self, symbols: &mut Symbols, frames: &[Frame]) -> Vec<Location> {
        let places = Vec::from_iter(frames.iter().map(|it| self.place(Addr(it.pc))));
        symbols.learn(&self.files, places.iter().copied());
        places.into_iter().map(|it| symbols.locate(it)).collect()
    }
}

/// As in "3 threads: 17 18 19".
pub fn threads_line(threads: &[Tid]) -> String {
    let ids = Vec::from_iter(threads.iter().take(LISTED_THREADS).map(|it| it.0.to_string()));
    let more = if threads.len() > LISTED_THREADS { " ..." } else { "" };
    format!("{}: {}{more}", counted(threads.len(), "thread"), ids.join(" "))
}
