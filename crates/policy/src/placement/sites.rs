//! What became of the teams of threads that each place in the program has made.

use std::collections::BTreeMap;

/// One function may make several teams in a row, for different work. So many are told apart.
const IN_A_ROW: u8 = 3;

/// Where a team was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Site(u16);

impl Site {
    /// Each chain of calls has its own depth of stack, and stacks start at the same place in a page.
    pub fn at(stack_pointer: u64) -> Site {
        Site((stack_pointer % tessellate_types::PAGE_SIZE) as u16)
    }
}

/// How a team fared while it was spread.
#[derive(Clone, Copy, Default)]
pub struct Record {
    /// Negative for a loss.
    pub gain: f64,
    pub width: usize,
    /// The phase as which it was tried.
    pub phase: usize,
}

#[derive(Default)]
pub struct Sites {
    records: BTreeMap<(Site, u8), Record>,
    /// The latest team, and its record so far.
    latest: Option<((Site, u8), Option<Record>)>,
}

impl Sites {
    /// A team is being made. Returns the record of the last one from there that was spread.
    pub fn begin(&mut self, site: Site) -> Option<Record> {
        let mut key = (site, 0);
        if let Some((last, record)) = self.latest {
            self.records.extend(record.map(|it| (last, it)));
            key.1 = if last.0 == site { (last.1 + 1).min(IN_A_ROW - 1) } else { 0 };
        }
        self.latest = Some((key, None));
        self.records.get(&key).copied()
    }

    pub fn latest(&self) -> Option<Site> {
        self.latest.map(|((site, _), _)| site)
    }

    pub fn book(&mut self, tick: Record) {
        if let Some((_, record)) = &mut self.latest {
            *record = Some(Record { gain: tick.gain + record.map_or(0.0, |it| it.gain), ..tick });
        }
    }
}
