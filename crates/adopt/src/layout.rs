//! The process's mappings, and the files behind them.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::Result;
use elf::ElfStream;
use elf::endian::LittleEndian;
use procfs::process::{MMPermissions, MMapPath, MemoryMap, Process, VmFlags};
use rustix::fs::{MemfdFlags, memfd_create};
use tessellate_origin::AdoptedMapping;
use tessellate_sys::HUGE_PAGE_SIZE;
use tessellate_sys::vdso::GATE;
use tessellate_types::{
    Addr, Backing, FileId, Mapping, Prot, Region, Sharing, Span, USER_SPACE, WINDOW,
};

use crate::Obstacles;

// A worker is the more likely to be in the way, the more addresses it must leave free.
const MOST_STACK: u64 = 1 << 30;
const HEAP_ROOM: u64 = 64 << 30;
const WIDEST_GAP: u64 = 1 << 30;
/// Linux keeps a stack this far from the mapping below it.
const STACK_GUARD: u64 = 1 << 20;

/// Which of an area's pages differ from what its mapping would give.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Changed {
    None,
    /// The page tables say.
    Some,
    /// Its file cannot be opened any more.
    All,
}

pub struct Area {
    pub region: Region,
    pub changed: Changed,
    is_stack: bool,
    /// It maps data from a file that cannot be opened any more.
    has_lost_file: bool,
}

#[derive(Default)]
pub struct Layout {
    /// In ascending order.
    pub areas: Vec<Area>,
    /// By their ids.
    pub files: Vec<AdoptedMapping>,
    inodes: Vec<(u64, u64)>,
    /// What each of its descriptors is shown as, and the link that leads there.
    open_files: Vec<(PathBuf, PathBuf)>,
}

pub fn read(process: &Process, obstacles: &mut Obstacles) -> Result<Layout> {
    let mut layout = Layout::default();
    for link in fs::read_dir(format!("/proc/{}/fd", process.pid))? {
        let link = link?.path();
        layout.open_files.extend(fs::read_link(&link).map(|shown| (shown, link)));
    }
    for map in process.smaps()? {
        if let Err(what) = layout.add(&map) {
            obstacles.add(what);
        }
    }
    if layout.has_two_views() {
        obstacles.add("it has two shared mappings of the same bytes of a file");
    }
    Ok(layout)
}

impl Layout {
    fn add(&mut self, map: &MemoryMap) -> Result<(), String> {
        let span = Span { start: Addr(map.address.0), end: Addr(map.address.1) };
        let (flags, sizes) = (map.extension.vm_flags, &map.extension.map);
        let path = match &map.pathname {
            MMapPath::Vvar | MMapPath::Vsyscall => return Ok(()),
            MMapPath::Other(name) if name.starts_with("vvar") => return Ok(()),
            MMapPath::Path(path) if path != Path::new("/dev/zero") => Some(path.as_path()),
            _ => None,
        };
        let name = || path.map_or(format!("at {:#x}", span.start.0), |it| it.display().to_string());
        if flags.intersects(VmFlags::IO | VmFlags::PF | VmFlags::MM | VmFlags::UM | VmFlags::UW)
            || sizes.get("ProtectionKey").is_some_and(|&key| key != 0)
            || !USER_SPACE.covers(span)
        {
            return Err(format!("it has a special kind of mapping ({})", name()));
        }
        // Random number generators count on this to notice a fork.
        if flags.intersects(VmFlags::DC | VmFlags::WF) {
            return Err(format!("it has memory that a child must not inherit ({})", name()));
        }
        let sharing =
            match (map.perms.contains(MMPermissions::PRIVATE), flags.contains(VmFlags::SH)) {
                (true, _) => Sharing::Private,
                (false, true) => Sharing::Shared,
                (false, false) => Sharing::SharedReadOnly,
            };
        let file = path.and_then(|path| self.open(path, map, sharing)).or_else(|| {
            let links = self.open_files.iter().filter(|it| Some(&*it.0) == path);
            let links = Vec::from_iter(links.map(|it| it.1.clone()));
            let mut usable = links.iter().filter(|_| sharing == Sharing::Private);
            usable.find_map(|link| self.open(link, map, sharing))
        });
        let has_own_pages = ["Anonymous", "Swap"].iter().any(|it| sizes.get(*it) != Some(&0));
        let changed = match (file, sharing) {
            (None, Sharing::Private) if path.is_some() || map.pathname == MMapPath::Vdso => {
                Changed::All
            }
            (_, Sharing::Private) if has_own_pages => Changed::Some,
            (_, Sharing::Private) | (Some(_), _) => Changed::None,
            (None, _) => return Err(format!("it has shared memory ({})", name())),
        };
        let backing =
            file.map_or(Backing::Zeroes, |file| Backing::File { file, offset: map.offset });
        let prot = Prot(map.perms.bits() & 0b111);
        let region =
            Region { span, mapping: Mapping { prot, backing, sharing, marks: Default::default() } };
        let is_stack = map.pathname == MMapPath::Stack;
        let has_lost_file = path.is_some() && file.is_none() && !prot.covers(Prot::EXEC);
        self.areas.push(Area { region, changed, is_stack, has_lost_file });
        match path.is_some_and(|path| prot.covers(Prot::EXEC) && has_restartable_sequences(path)) {
            true => Err(format!("{} has restartable sequences", name())),
            false => Ok(()),
        }
    }

    /// Puts a copy behind each mapping whose file has gone. Or a page that is given back would
    /// return as zeroes.
    pub fn copy_lost_files(&mut self, memory: &File) -> Result<()> {
        let mut buffer = vec![0; 1 << 20];
        for area in self.areas.iter_mut().filter(|area| area.has_lost_file) {
            let copy = File::from(memfd_create("adopted", MemfdFlags::CLOEXEC)?);
            let (span, mut done) = (area.region.span, 0);
            loop {
                let wanted = buffer.len().min((span.len() - done) as usize);
                // It fails beyond the file's end.
                let Ok(len @ 1..) = memory.read_at(&mut buffer[..wanted], span.start.0 + done)
                else {
                    break;
                };
                copy.write_all_at(&buffer[..len], done)?;
                done += len as u64;
            }
            let file = FileId(self.files.len() as u32);
            self.files.push(AdoptedMapping { reader: copy.into(), writer: None, shared_len: 0 });
            area.region.mapping.backing = Backing::File { file, offset: 0 };
            area.changed = Changed::Some;
        }
        Ok(())
    }

    /// `None` if the path no longer leads to that file.
    fn open(&mut self, path: &Path, map: &MemoryMap, sharing: Sharing) -> Option<FileId> {
        let (inode, (start, end)) = (map.inode, map.address);
        let status = fs::metadata(path).ok().filter(|it| it.is_file() && it.ino() == inode)?;
        let known = self.inodes.iter().position(|&it| it == (status.dev(), inode));
        let index = known.unwrap_or(self.files.len());
        if known.is_none() {
            let reader = File::open(path).ok()?.into();
            self.files.push(AdoptedMapping { reader, writer: None, shared_len: 0 });
            self.inodes.push((status.dev(), inode));
        }
        let file = &mut self.files[index];
        if sharing != Sharing::Private {
            file.shared_len = file.shared_len.max(end - start);
        }
        if sharing == Sharing::Shared {
            file.writer = Some(File::options().read(true).write(true).open(path).ok()?.into());
        }
        Some(FileId(index as u32))
    }

    /// They would not see each other's stores.
    fn has_two_views(&self) -> bool {
        let views = self.areas.iter().filter_map(|Area { region, .. }| {
            let (file, offset) = region.mapping.shared_file()?;
            let is_written = self.files[file.0 as usize].writer.is_some();
            is_written.then_some((file, offset, offset + region.span.len()))
        });
        let mut views = Vec::from_iter(views);
        views.sort_unstable();
        views.array_windows().any(|[first, next]| first.0 == next.0 && next.1 < first.2)
    }

    /// The main thread's stack cannot grow later, so all of it is mapped now.
    pub fn extend_stack(&mut self, limit: u64) {
        let Some(index @ 1..) = self.areas.iter().position(|area| area.is_stack) else { return };
        let floor = self.areas[index - 1].region.span.end + STACK_GUARD;
        let span = &mut self.areas[index].region.span;
        span.start = (span.end - limit.min(MOST_STACK)).page_ceil().max(floor).min(span.start);
    }

    /// Adds a page of code, for [`Pages::put`](crate::Pages::put) to fill.
    pub fn add_code(&mut self, span: Span) -> Option<()> {
        let index = self.areas.partition_point(|area| area.region.span.end <= span.start);
        let is_vacant = !self.areas.get(index).is_some_and(|it| it.region.span.overlaps(span));
        let region =
            Region { span, mapping: Mapping::anonymous(Prot(Prot::READ.0 | Prot::EXEC.0)) };
        is_vacant.then(|| {
            self.areas.insert(
                index,
                Area { region, changed: Changed::None, is_stack: false, has_lost_file: false },
            )
        })
    }

    /// A few spans that cover all that it has above the window, with room for its heap to grow.
    pub fn high_spans(&self, heap: Span, obstacles: &mut Obstacles) -> Vec<Span> {
        let all = self.areas.iter().map(|area| area.region.span);
        let all = all.chain([Span { end: heap.end + HEAP_ROOM, ..heap }]);
        let mut high = Vec::from_iter(all.filter(|span| span.end > WINDOW.end).map(|span| Span {
            start: Addr(span.start.0 / HUGE_PAGE_SIZE * HUGE_PAGE_SIZE),
            end: Addr(span.end.0.next_multiple_of(HUGE_PAGE_SIZE)).min(USER_SPACE.end),
        }));
        high.sort_unstable_by_key(|span| span.start);
        high.dedup_by(|next, last| {
            let is_near = next.start <= last.end + WIDEST_GAP;
            if is_near {
                last.end = last.end.max(next.end);
            }
            is_near
        });
        if let Some(lowest) = high.first().filter(|span| span.start <= Addr(GATE)) {
            obstacles
                .add(format!("it has a mapping at {:#x}, where a node cannot", lowest.start.0));
        }
        high
    }
}

/// They rely on the kernel to keep two threads from using one CPU's data at once.
fn has_restartable_sequences(path: &Path) -> bool {
    let elf =
        File::open(path).ok().and_then(|it| ElfStream::<LittleEndian, _>::open_stream(it).ok());
    elf.is_some_and(|mut elf| matches!(elf.section_header_by_name("__rseq_cs"), Ok(Some(_))))
}
