//! A trace's misses by stage, page, instruction and thread, and how long all else took.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};

use tessellate_trace::Event;
use tessellate_trace::file::{Entry, Trace};
use tessellate_types::Access;

use super::names::Names;
use super::sharing::Words;
use super::stages::{Paths, Stage, Stages};
use super::{Miss, Selection, misses};

const HEADINGS: &str = "   count  total s   mean us    p50 us    p99 us";

/// Durations in nanoseconds, sorted.
struct Times(Vec<u64>);

impl FromIterator<u64> for Times {
    fn from_iter<I: IntoIterator<Item = u64>>(nanos: I) -> Times {
        let mut nanos = Vec::from_iter(nanos);
        nanos.sort_unstable();
        Times(nanos)
    }
}

impl Times {
    fn of(misses: &[&Miss]) -> Times {
        misses.iter().map(|miss| miss.entry.record.nanos).collect()
    }

    fn total(&self) -> u64 {
        self.0.iter().sum()
    }

    /// Under [`HEADINGS`].
    fn cells(&self) -> String {
        let (count, total) = (self.0.len(), self.total() as f64);
        let at = |percent| self.0.get(count * percent / 100).map_or(0.0, |&it| it as f64 / 1e3);
        let mean = total / 1e3 / count.max(1) as f64;
        format!("{count:8} {:8.2} {mean:9.0} {:9.0} {:9.0}", total / 1e9, at(50), at(99))
    }
}

/// The groups that waited longest.
fn heaviest<'a, K: Ord>(
    misses: impl IntoIterator<Item = &'a Miss<'a>>,
    rows: usize,
    key: impl Fn(&Miss) -> K,
) -> Vec<Vec<&'a Miss<'a>>> {
    let mut groups = BTreeMap::<K, Vec<_>>::new();
    misses.into_iter().for_each(|miss| groups.entry(key(miss)).or_default().push(miss));
    let mut groups: Vec<_> = groups.into_values().collect();
    groups.sort_by_cached_key(|group| Reverse(Times::of(group).total()));
    groups.truncate(rows);
    groups
}

pub fn summary(
    out: &mut dyn Write,
    trace: &Trace,
    selection: Selection,
    rows: usize,
) -> io::Result<()> {
    let entries = selection.of(trace);
    let (misses, paths) = (misses(entries.clone()), Paths::of(trace));
    let mut tables = Tables { out, names: Names::of(trace), misses: &misses, rows };
    let first = entries.clone().next().map_or(0, |it| it.record.at.0);
    let seconds =
        entries.clone().map(|it| it.record.end().0 - first).max().unwrap_or(0) as f64 / 1e9;
    writeln!(
        tables.out,
        "{} events in {seconds:.2} s, with {} misses.",
        entries.clone().count(),
        misses.len()
    )?;
    tables.by_stage(&paths)?;
    tables.by_page()?;
    tables.by_instruction()?;
    tables.by_thread(entries.clone())?;
    tables.other_events(entries, &paths)
}

struct Tables<'a> {
    out: &'a mut dyn Write,
    names: Names,
    misses: &'a [Miss<'a>],
    rows: usize,
}

impl Tables<'_> {
    fn by_stage(&mut self, paths: &Paths) -> io::Result<()> {
        let mut all: Vec<Stages> = self.misses.iter().map(|miss| paths.stages(miss)).collect();
        all.sort_by_key(|stages| stages.iter().sum::<u64>());
        let band = |from: usize, to: usize| &all[all.len() * from / 100..all.len() * to / 100];
        writeln!(
            self.out,
            "\nWhere a miss's time went. \"Middle\" is the mean of the tenth of the misses around"
        )?;
        writeln!(self.out, "the median, and \"slowest\" that of the slowest hundredth.")?;
        writeln!(self.out, "{HEADINGS} middle us slowest us")?;
        let mut row = |title: &str, nanos: &dyn Fn(&Stages) -> u64| {
            let times: Times = all.iter().map(nanos).collect();
            let [middle, slowest] = [band(45, 55), band(99, 100)]
                .map(|band| band.iter().map(nanos).sum::<u64>() / 1000 / band.len().max(1) as u64);
            writeln!(self.out, "{} {middle:9} {slowest:10}  {title}", times.cells())
        };
        Stage::ALL.iter().try_for_each(|&(stage, title)| row(title, &|it| it[stage as usize]))?;
        row("the whole miss", &|it| it.iter().sum())
    }

    fn by_page(&mut self) -> io::Result<()> {
        writeln!(
            self.out,
            "\nBy page. \"True\" is the share of its misses that were for a word which another node"
        )?;
        writeln!(
            self.out,
            "had just used, one of them writing. Below it are its words, with each node's reads and writes."
        )?;
        writeln!(self.out, "{HEADINGS}  true")?;
        let pages = heaviest(self.misses, usize::MAX, |miss| miss.addr.page());
        for misses in pages.iter().take(self.rows) {
            let words = Words::of(misses.iter().copied());
            let (shared, Words(words)) = (words.truly_shared() * 100.0, words);
            let (times, page) = (Times::of(misses).cells(), misses[0].addr.page_floor());
            let split = match misses.iter().filter(|miss| miss.unit.is_part()).count() {
                0 => String::new(),
                count => format!(", {count} misses while split"),
            };
            writeln!(
                self.out,
                "{times} {shared:4.0}%  page {page:?}, {} words{split}",
                words.len()
            )?;
            for (word, uses) in words.iter().take(self.rows.div_ceil(2)) {
                writeln!(self.out, "{:12}{}: {}", "", self.names.data(*word), uses.describe())?;
            }
        }
        let rest: Vec<_> = pages.iter().skip(self.rows).flatten().copied().collect();
        let others = pages.len().saturating_sub(self.rows);
        writeln!(self.out, "{}        {others} other pages", Times::of(&rest).cells())
    }

    fn by_instruction(&mut self) -> io::Result<()> {
        writeln!(self.out, "\nBy instruction.\n{HEADINGS}   pages")?;
        let key = |miss: &Miss| (miss.fault.map(|it| it.code.addr), miss.access);
        for misses in heaviest(self.misses, self.rows, key) {
            let pages = misses.iter().map(|it| it.addr.page()).collect::<BTreeSet<_>>().len();
            let Miss { fault, access, .. } = misses[misses.len() - 1];
            let code = fault.map_or("system calls".into(), |it| self.names.code(it.code));
            let access = if *access == Access::Write { "write" } else { "read " };
            writeln!(self.out, "{} {pages:7}  {access} {code}", Times::of(&misses).cells())?;
        }
        Ok(())
    }

    fn by_thread<'e>(&mut self, entries: impl Iterator<Item = &'e Entry>) -> io::Result<()> {
        let mut asleep = BTreeMap::<_, u64>::new();
        for Entry { record, .. } in entries {
            if let Event::FutexWait { thread, .. } = record.event {
                *asleep.entry(thread).or_default() += record.nanos;
            }
        }
        writeln!(
            self.out,
            "\nBy thread. One that misses all the time while the others sleep is holding them up."
        )?;
        writeln!(self.out, "{HEADINGS}  futex s")?;
        for misses in heaviest(self.misses, self.rows, |miss| miss.thread) {
            let Miss { thread, entry, .. } = misses[misses.len() - 1];
            let asleep = asleep.get(thread).map_or(0.0, |&nanos| nanos as f64 / 1e9);
            let times = Times::of(&misses).cells();
            writeln!(self.out, "{times} {asleep:8.2}  {thread}, last on {}", entry.node)?;
        }
        Ok(())
    }

    fn other_events<'e>(
        &mut self,
        entries: impl Iterator<Item = &'e Entry>,
        paths: &Paths,
    ) -> io::Result<()> {
        let (mut kinds, mut departures) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        let mut add = |title: String, nanos| kinds.entry(title).or_default().push(nanos);
        for Entry { node, record, .. } in entries {
            match record.event {
                Event::Departure { thread, .. } => _ = departures.insert(thread, record.at),
                Event::Arrival { thread } => {
                    let left = departures.remove(&thread);
                    left.inspect(|left| add("migration".into(), record.at.0 - left.0));
                }
                Event::FutexWait { ticket, .. } => {
                    add(record.event.title(), record.nanos);
                    let woken = paths.woken(*node, ticket).unwrap_or(record.end());
                    let nanos = record.end().0.saturating_sub(woken.0);
                    add("futex wait: from the wake-up until it runs".into(), nanos);
                }
                Event::Miss { .. } | Event::Received { .. } | Event::Wake { .. } => {}
                ref event => add(event.title(), record.nanos),
            }
        }
        writeln!(self.out, "\nOther events.\n{HEADINGS}")?;
        for (title, nanos) in kinds {
            writeln!(self.out, "{}  {title}", Times::from_iter(nanos).cells())?;
        }
        Ok(())
    }
}
