//! Memory as a scout sees it: private copies of pages and lines, in its sandbox's arena.

use rustc_hash::FxHashMap;
use tessellate_interpreter::{Bus, Stop};
use tessellate_sys::sandbox::{ARENA_LEN, Sandbox};
use tessellate_types::{Access, Addr, PAGE_SIZE, Page, USER_SPACE};

use super::{Sight, Terrain};
use crate::LINE_SIZE;

const PAGE: usize = PAGE_SIZE as usize;
const LINE: u64 = LINE_SIZE as u64;
/// Beyond these, the stores are taken to be scattered, and only their lines are copied.
const MOST_PAGES: usize = 32;
/// In the arena the pages come first, then the two lines of an access that straddles, and then single lines.
const STRADDLE: usize = MOST_PAGES * PAGE;
const FIRST_LINE: usize = STRADDLE + 2 * LINE_SIZE;
/// More lines than one instruction touches.
const RESERVE: usize = 64;
/// What a longer string instruction stores is left out.
const LONGEST_STRING: u64 = 4096;

#[derive(Clone, Copy)]
enum Form {
    Original,
    Copied(usize),
    InLines,
}

#[derive(Clone, Copy)]
struct Line {
    offset: u32,
    /// Its place in the list.
    listed: Option<u16>,
}

#[derive(Default)]
pub struct Overlay {
    /// Those that are readable.
    pages: FxHashMap<Page, Form>,
    copied_pages: usize,
    /// By their numbers.
    lines: FxHashMap<u64, Line>,
    copied_lines: usize,
    /// Where the halves of the last store belong, if it straddled.
    straddled: Option<[usize; 2]>,
    pub listed: Vec<(Addr, Access)>,
}

impl Overlay {
    pub fn clear(&mut self) {
        self.pages.clear();
        self.lines.clear();
        self.listed.clear();
        (self.copied_pages, self.copied_lines, self.straddled) = (0, 0, None);
    }

    pub fn has_room(&self) -> bool {
        FIRST_LINE + (self.copied_lines + RESERVE) * LINE_SIZE <= ARENA_LEN
    }
}

pub fn sight(terrain: &mut impl Terrain, instruction: Addr, page: Page) -> Sight {
    if USER_SPACE.contains(page.addr()) { terrain.sight(instruction, page) } else { Sight::Absent }
}

pub struct View<'a, T> {
    pub overlay: &'a mut Overlay,
    pub sandbox: &'a mut Sandbox,
    pub terrain: &'a mut T,
    pub instruction: Addr,
    /// Of its access.
    pub len: u64,
}

impl<T: Terrain> View<'_, T> {
    /// Serves a miss of compiled code.
    pub fn supply(&mut self, addr: Addr, len: u64, access: Access) {
        let lines = [addr.0, addr.0.wrapping_add(len - 1)].map(|it| Addr(it / LINE * LINE));
        self.len = len;
        let skew = (addr.0 % LINE) as usize;
        if lines[0] == lines[1] {
            let offset = self.locate(lines[0], access, STRADDLE);
            return self.sandbox.supply(offset + skew);
        }
        let halves = [0, 1].map(|half| {
            let to = STRADDLE + half * LINE_SIZE;
            let from = self.locate(lines[half], access, to);
            self.sandbox.arena().copy_within(from..from + LINE_SIZE, to);
            from
        });
        if access == Access::Write {
            // So whatever next uses either half comes here first.
            lines.into_iter().for_each(|line| self.sandbox.unmap(line.page()));
            self.overlay.straddled = Some(halves);
        }
        self.sandbox.supply(STRADDLE + skew);
    }

    pub fn finish_straddle(&mut self) {
        for (half, to) in self.overlay.straddled.take().into_iter().flatten().enumerate() {
            let from = STRADDLE + half * LINE_SIZE;
            self.sandbox.arena().copy_within(from..from + LINE_SIZE, to);
        }
    }

    /// Where in the arena a line is. One that needs no lasting copy is put at `spare`.
    fn locate(&mut self, line: Addr, access: Access, spare: usize) -> usize {
        if let Some(&Line { offset, listed }) = self.overlay.lines.get(&(line.0 / LINE)) {
            if let Some(index) = listed.filter(|_| access == Access::Write) {
                self.overlay.listed[usize::from(index)].1 = access;
            }
            return offset as usize;
        }
        let page = line.page();
        let form = match self.overlay.pages.get(&page) {
            Some(&form) => form,
            None => match sight(self.terrain, self.instruction, page) {
                Sight::Readable => Form::Original,
                sight => return self.copy_line(line, access, sight),
            },
        };
        let form = match (form, access) {
            (Form::Original, Access::Write) => self.copy_page(page),
            _ => form,
        };
        self.overlay.pages.insert(page, form);
        match form {
            Form::Original => {
                if self.read(line, spare, LINE_SIZE) {
                    self.sandbox.map_for_reading(page);
                }
                spare
            }
            Form::Copied(offset) => {
                self.sandbox.map_to_copy(page, offset);
                offset + line.0 as usize % PAGE
            }
            Form::InLines => self.copy_line(line, access, Sight::Readable),
        }
    }

    fn copy_page(&mut self, page: Page) -> Form {
        if self.overlay.copied_pages == MOST_PAGES {
            self.sandbox.unmap(page);
            return Form::InLines;
        }
        let offset = self.overlay.copied_pages * PAGE;
        self.overlay.copied_pages += 1;
        self.read(page.addr(), offset, PAGE);
        Form::Copied(offset)
    }

    fn copy_line(&mut self, line: Addr, access: Access, sight: Sight) -> usize {
        let offset = FIRST_LINE + self.overlay.copied_lines * LINE_SIZE;
        self.overlay.copied_lines += 1;
        if sight == Sight::Readable {
            self.read(line, offset, LINE_SIZE);
        } else {
            let bytes = USER_SPACE.contains(line).then(|| self.terrain.line(line, sight));
            let is_flag = self.len == 4 && sight == Sight::Table;
            let filler = if is_flag { self.terrain.filler() } else { 0 };
            let bytes = bytes.flatten().unwrap_or([filler; LINE_SIZE]);
            self.sandbox.arena()[offset..][..LINE_SIZE].copy_from_slice(&bytes);
        }
        let listed = (sight == Sight::Table).then_some(self.overlay.listed.len() as u16);
        self.overlay.listed.extend(listed.map(|_| (line, access)));
        self.overlay.lines.insert(line.0 / LINE, Line { offset: offset as u32, listed });
        offset
    }

    fn read(&mut self, from: Addr, offset: usize, len: usize) -> bool {
        let into = &mut self.sandbox.arena()[offset..][..len];
        let is_read = self.terrain.read(from, into);
        if !is_read {
            into.fill(0);
        }
        is_read
    }

    /// Calls `each` with the number of each byte, and its copy.
    fn bytes(
        &mut self,
        addr: u64,
        len: usize,
        access: Access,
        mut each: impl FnMut(usize, &mut u8),
    ) {
        let mut line = 0;
        self.len = len as u64;
        for nth in 0..len {
            let at = addr.wrapping_add(nth as u64);
            if nth == 0 || at.is_multiple_of(LINE) {
                line = self.locate(Addr(at / LINE * LINE), access, STRADDLE);
            }
            each(nth, &mut self.sandbox.arena()[line + (at % LINE) as usize]);
        }
    }
}

impl<T: Terrain> Bus for View<'_, T> {
    const IS_EXACT: bool = false;

    fn load(&mut self, addr: u64, into: &mut [u8], _: Access) -> Result<bool, Stop> {
        self.bytes(addr, into.len(), Access::Read, |nth, byte| into[nth] = *byte);
        Ok(true)
    }

    fn store(&mut self, addr: u64, bytes: &[u8], mask: u64, _: bool) -> Result<(), Stop> {
        self.bytes(addr, bytes.len(), Access::Write, |nth, byte| {
            *byte = if mask >> nth & 1 == 1 { bytes[nth] } else { *byte }
        });
        Ok(())
    }

    fn exchange(&mut self, _: u64, _: &[u8], _: &[u8]) -> Result<bool, Stop> {
        unreachable!("only an exact run exchanges")
    }

    fn fence(&mut self) {}

    fn skips(&mut self, _: Option<u64>, _: Option<u64>, len: u64) -> bool {
        len > LONGEST_STRING
    }
}
