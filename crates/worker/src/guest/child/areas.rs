//! What a child has mapped, and where in the job's memory that is kept.

use rangemap::RangeMap;
use tessellate_linux::calls::Area;
use tessellate_linux::{Errno, Machine, Place};
use tessellate_types::{Addr, Backing, Mapping, Prot, Region, Sharing, Span, WINDOW};

use crate::faults::{Originals, copy_touched_pages};
use crate::guest::Guest;

/// Programs reserve terabytes that they never touch, so room for zeroes is made this much at a time.
const ROOM_BYTES: u64 = 1 << 30;

/// Where new mappings go: above the first thread's stack.
const OPEN_AREA: Span = Span { start: Addr(1 << 44), end: WINDOW.end };

/// Each is stored as seen from address zero, so that all its pieces are equal.
#[derive(Default)]
pub struct Areas(RangeMap<Addr, (Mapping, Option<u64>)>);

impl Areas {
    /// Replaces whatever was there.
    pub fn insert(&mut self, area: Area) {
        let Region { span, mapping } = area.region;
        let back = span.start.0.wrapping_neg();
        let kept_at = area.has_room().then(|| area.kept_at.0.wrapping_add(back));
        self.0.insert(span.start..span.end, (mapping.advanced(back), kept_at));
    }

    pub fn remove(&mut self, span: Span) {
        self.0.remove(span.start..span.end);
    }

    /// The whole of the one that holds `addr`.
    pub fn at(&self, addr: Addr) -> Option<Area> {
        let (range, &from_zero) = self.0.get_key_value(&addr)?;
        Some(area(Span { start: range.start, end: range.end }, from_zero))
    }

    /// Clipped to `span`, in ascending order.
    pub fn within(&self, span: Span) -> Vec<Area> {
        let overlapping = self.0.overlapping(span.start..span.end.max(span.start));
        let clipped = overlapping.map(|(range, &from_zero)| {
            area(Span { start: range.start, end: range.end }.intersect(span), from_zero)
        });
        clipped.filter(|area| !area.region.span.is_empty()).collect()
    }

    /// The one that holds `addr`, with room made for at least that page.
    pub fn with_room(&mut self, guest: &mut Guest, addr: Addr) -> Option<Area> {
        let area = self.at(addr)?;
        if area.has_room() {
            return Some(area);
        }
        let region = area.region.clip(Span::at(Addr(addr.0 / ROOM_BYTES * ROOM_BYTES), ROOM_BYTES));
        let area = make_room(guest, region).unwrap_or_else(|_| out_of_addresses(guest));
        self.insert(area);
        Some(area)
    }

    /// Copies the pages of `from` that have been touched, to private memory that starts at `to`.
    pub fn fill(
        &mut self,
        guest: &mut Guest,
        from: Area,
        to: Addr,
        originals: Originals,
    ) -> Result<(), Errno> {
        let sources = Vec::from_iter(from.has_room().then(|| from.kept()));
        for extent in guest.services.faults.discarder.maybe_touched(&guest.mailbox, &sources) {
            let mut left = extent.span().intersect(from.kept());
            while !left.is_empty() {
                let next = to + (left.start - from.kept_at);
                let area = self.with_room(guest, next).ok_or(Errno::EFAULT)?;
                let piece = Span::at(left.start, left.len().min(area.region.span.end - next));
                copy_touched_pages(&mut guest.faults, piece, area.kept_address(next), originals)?;
                left.start = piece.end;
            }
        }
        Ok(())
    }

    pub fn find_gap(&self, len: u64) -> Option<Addr> {
        let open = OPEN_AREA.start..OPEN_AREA.end;
        self.0.gaps(&open).find(|gap| gap.end - gap.start >= len).map(|gap| gap.start)
    }
}

fn area(span: Span, (mapping, kept_at): (Mapping, Option<u64>)) -> Area {
    let region = Region { span, mapping: mapping.advanced(span.start.0) };
    Area { region, kept_at: kept_at.map_or(Addr::NULL, |it| Addr(it.wrapping_add(span.start.0))) }
}

/// For a private region that has just been mapped. A file is mapped in the job at once, or the
/// origin might close it.
pub fn new_area(guest: &mut Guest, region: Region) -> Result<Area, Errno> {
    match region.mapping.backing {
        Backing::Zeroes => Ok(Area { region, kept_at: Addr::NULL }),
        Backing::File { .. } => make_room(guest, region),
    }
}

/// It is always writable, since the runner enforces the child's protections.
fn make_room(guest: &mut Guest, region: Region) -> Result<Area, Errno> {
    let mapping = Mapping { prot: Prot::READ_WRITE, sharing: Sharing::Forked, ..region.mapping };
    Ok(Area { region, kept_at: guest.map(Place::Anywhere, region.span.len(), mapping)? })
}

pub fn out_of_addresses(guest: &mut Guest) -> ! {
    guest.halt("fork: the program and its children need more than 64 TiB of addresses between them")
}
