//! Names for addresses, from the symbol tables of the program and its libraries.

use std::collections::HashMap;
use std::fs::File;
use std::path::{Path, PathBuf};

use elf::ElfStream;
use elf::abi::{PT_LOAD, STT_FUNC, STT_OBJECT};
use elf::endian::LittleEndian;
use elf::segment::ProgramHeader;
use tessellate_figures::{Area, Place};
use tessellate_types::PAGE_SIZE;

use crate::{Location, bytes};

#[derive(Default)]
pub struct Symbols {
    /// By id.
    files: Vec<PathBuf>,
    /// `None` for any other file. Its name is never shown, since it may say whose data it holds.
    objects: HashMap<PathBuf, Option<Object>>,
}

struct Object {
    name: String,
    segments: Vec<ProgramHeader>,
    /// Each one's address, size and name, in order.
    symbols: Vec<(u64, u64, String)>,
    /// What loading added to its addresses.
    bias: Option<u64>,
}

impl Symbols {
    /// Finds out where the files of `places` were loaded.
    pub fn learn(&mut self, files: &[PathBuf], places: impl Iterator<Item = Place>) {
        self.files = files.into();
        for place in places {
            if let Area::File { file, offset } = place.area
                && let Some(path) = files.get(file.0 as usize)
                && let Some(object) =
                    self.objects.entry(path.clone()).or_insert_with(|| Object::read(path))
            {
                object.note(place.addr.0, offset);
            }
        }
    }

    pub fn locate(&self, Place { addr, area }: Place) -> Location {
        let object = match area {
            Area::File { file, .. } => {
                self.files.get(file.0 as usize).and_then(|path| self.objects.get(path)?.as_ref())
            }
            // Variables that start as zeroes are in no file.
            _ => self.objects.values().flatten().find(|it| it.holds(addr.0)),
        };
        let mapping = match (object, area) {
            (Some(object), _) => object.name.clone(),
            (_, Area::File { file, .. }) => format!("mapped file {}", file.0),
            (_, Area::Stack(_)) => "the thread's stack".into(),
            (_, Area::Anonymous(span)) if span.len() == tessellate_allocator::HEAPS_BYTES => {
                "the heap".into()
            }
            (_, Area::Anonymous(span)) => {
                format!("{} of memory at {:#x}", bytes(span.len() as f64), span.start.0)
            }
            (_, Area::Unknown) => "memory".into(),
        };
        let in_file = object.and_then(|it| Some(addr.0.wrapping_sub(it.bias?)));
        let symbol = object.zip(in_file).and_then(|(object, address)| object.symbol(address));
        Location { address: addr.0, mapping, in_file, symbol }
    }
}

impl Object {
    fn read(path: &Path) -> Option<Object> {
        let file = File::open(path).ok()?;
        let mut elf = ElfStream::<LittleEndian, _>::open_stream(file).ok()?;
        let segments = elf.segments().iter().filter(|it| it.p_type == PT_LOAD).copied().collect();
        let mut symbols = Vec::new();
        for is_dynamic in [false, true] {
            let table = if is_dynamic { elf.dynamic_symbol_table() } else { elf.symbol_table() };
            let Ok(Some((table, names))) = table else { continue };
            let wanted = table.iter().filter(|it| {
                matches!(it.st_symtype(), STT_FUNC | STT_OBJECT)
                    && !it.is_undefined()
                    && it.st_size > 0
            });
            symbols.extend(wanted.filter_map(|it| {
                Some((it.st_value, it.st_size, names.get(it.st_name as usize).ok()?.to_owned()))
            }));
        }
        symbols.sort_unstable();
        let name = path.file_name()?.to_string_lossy().into();
        Some(Object { name, segments, symbols, bias: None })
    }

    /// Two segments can share a page of the file, so only an offset that is in one says anything.
    fn note(&mut self, addr: u64, offset: u64) {
        let holds = |it: &&ProgramHeader| offset.wrapping_sub(it.p_offset) < it.p_filesz;
        // Variables that start as zeroes begin in the last page that is mapped from the file.
        let last = self.segments.last().filter(|it| offset.wrapping_sub(it.p_offset) < it.p_memsz);
        if let Some(segment) = self.segments.iter().find(holds).or(last) {
            let bias = addr.wrapping_sub(segment.p_vaddr.wrapping_add(offset - segment.p_offset));
            self.bias = Some(bias).filter(|it| it % PAGE_SIZE == 0).or(self.bias);
        }
    }

    fn holds(&self, addr: u64) -> bool {
        let Some(address) = self.bias.map(|bias| addr.wrapping_sub(bias)) else { return false };
        self.segments.iter().any(|it| address.wrapping_sub(it.p_vaddr) < it.p_memsz)
    }

    fn symbol(&self, address: u64) -> Option<String> {
        let before = self.symbols.partition_point(|it| it.0 <= address);
        let (start, _, name) = self.symbols[..before].last().filter(|it| address - it.0 < it.1)?;
        let options = cpp_demangle::DemangleOptions::new().no_params().no_return_type();
        let plain = cpp_demangle::Symbol::new(name).ok().and_then(|it| it.demangle(&options).ok());
        let name = plain.filter(|_| name.starts_with("_Z")).unwrap_or_else(|| name.clone());
        Some(if address == *start { name } else { format!("{name}+{:#x}", address - start) })
    }
}
