//! The sizes that small blocks are rounded up to.

use crate::PAGE;

pub const LARGEST_SMALL: usize = 32 << 10;
pub const MOST_IN_SLAB: usize = 256;
pub const MOST_CACHED: usize = 31;
/// Class 0 is not used.
pub const CLASSES: usize = 79;
pub const UNIT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Class(pub u8);

#[derive(Clone, Copy)]
pub struct Shape {
    pub size: u16,
    pub slab_pages: u8,
    /// How many freed blocks a thread keeps to hand.
    pub cached: u8,
    /// Dividing by the size is multiplying by this, and dropping 32 bits.
    pub reciprocal: u32,
}

/// glibc gives some bytes more than it is asked for, and programs that overrun a block by that little
/// work by luck. So we give at least as many.
pub const fn with_slack(size: usize) -> usize {
    size.saturating_add(if size > LARGEST_SMALL { 24 } else { 8 })
}

impl Class {
    /// What the page table says of a slab with many sizes. It has no shape.
    pub const MIXED: Class = Class(u8::MAX);

    /// The smallest that has `size` bytes.
    #[inline]
    pub fn of(size: usize) -> Option<Class> {
        (size <= LARGEST_SMALL).then(|| Class(BY_UNITS[size.div_ceil(UNIT)]))
    }

    /// Slabs start at a page, so a block is as aligned as its size is.
    pub fn aligned(size: usize, alignment: usize) -> Option<Class> {
        let first = Class::of(size).filter(|_| alignment <= PAGE)?;
        (first.0..CLASSES as u8).map(Class).find(|class| class.size() & (alignment - 1) == 0)
    }

    pub fn all() -> impl Iterator<Item = Class> {
        (1..CLASSES as u8).map(Class)
    }

    #[inline]
    pub fn index(self) -> usize {
        self.0.into()
    }

    #[inline]
    pub fn shape(self) -> Shape {
        SHAPES[self.index()]
    }

    #[inline]
    pub fn size(self) -> usize {
        self.shape().size.into()
    }
}

/// There are eight to each doubling, so at most an eighth is lost, and one more for a power of two
/// with its slack.
const fn size_after(size: usize) -> usize {
    let step = 1 << (size.ilog2() - 3);
    if step <= UNIT || size.is_power_of_two() { size + UNIT } else { (size / step + 1) * step }
}

const fn shape(size: usize) -> Shape {
    let mut pages = 1;
    while pages * PAGE % size > pages * PAGE / 64
        || (pages < 4 && pages * PAGE / size < MOST_IN_SLAB / 2)
    {
        pages += 1;
    }
    assert!(pages * PAGE / size <= MOST_IN_SLAB);
    let cached = 2 * LARGEST_SMALL / size;
    Shape {
        size: size as u16,
        slab_pages: pages as u8,
        cached: if cached < MOST_CACHED { cached } else { MOST_CACHED } as u8,
        reciprocal: (1usize << 32).div_ceil(size) as u32,
    }
}

static SHAPES: [Shape; CLASSES] = {
    let mut shapes = [shape(2 * UNIT); CLASSES];
    let mut class = 2;
    while class < CLASSES {
        shapes[class] = shape(size_after(shapes[class - 1].size as usize));
        class += 1;
    }
    assert!(shapes[CLASSES - 1].size as usize == LARGEST_SMALL);
    shapes
};

static BY_UNITS: [u8; LARGEST_SMALL / UNIT + 1] = {
    let (mut classes, mut units, mut class) = ([0; _], 0, 1);
    while units < classes.len() {
        class += (units * UNIT > SHAPES[class].size as usize) as usize;
        classes[units] = class as u8;
        units += 1;
    }
    classes
};

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_size_gets_as_much_as_from_glibc_and_costs_under_15_percent_more() {
        for size in 0..=LARGEST_SMALL - 8 {
            let glibc = (size + 8).next_multiple_of(16).max(32);
            let class = Class::of(with_slack(size)).unwrap();
            let slab = usize::from(class.shape().slab_pages) * PAGE;
            let cost = (slab + 64 + slab / PAGE * 4) as f64 / (slab / class.size()) as f64;
            assert!(class.size() >= glibc && cost < glibc as f64 * 1.15, "{size}");
        }
    }

    #[test]
    fn the_reciprocal_finds_every_block() {
        for Shape { size, reciprocal, .. } in Class::all().map(Class::shape) {
            for index in 0..MOST_IN_SLAB as u64 {
                assert_eq!((index * u64::from(size) * u64::from(reciprocal)) >> 32, index);
            }
        }
    }
}
