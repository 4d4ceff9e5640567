//! Getting a page and all of its parts, to split it or to join it.

use tessellate_linux::Interrupted;
use tessellate_protocol::coherence::{Goal, Holdings, Need, Outcome, PinSet, conversion_needs};
use tessellate_types::{Backing, Page, PageSet};

use crate::mailbox::{Mail, Mailbox, Patience};
use crate::memory::{Driver, Memory, ROOM_RETRY};
use crate::messages::{Content, unpack};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Conversion {
    Join(Page),
    Split(Page),
}

impl Conversion {
    pub fn page(self) -> Page {
        let (Conversion::Join(page) | Conversion::Split(page)) = self;
        page
    }

    fn needs(self) -> impl Iterator<Item = Need> {
        conversion_needs::<Driver>(self.page())
    }
}

/// Works for one thread, which must have no pins.
pub struct Converter<'a> {
    pub memory: &'static Memory,
    pub mailbox: &'a Mailbox,
    pub patience: Patience,
}

impl Converter<'_> {
    /// Returns whether the page has changed.
    pub fn convert(&self, conversion: Conversion) -> Result<bool, Interrupted> {
        loop {
            match self.with_pins(|pins| self.try_convert(conversion, pins))? {
                Some(has_changed) => return Ok(has_changed),
                None => self.mailbox.sleep(self.patience, Some(self.memory.now() + ROOM_RETRY))?,
            }
        }
    }

    /// Sends for all that these conversions need, so that their round trips overlap. Leaves out those
    /// that another node has made already.
    pub fn prepare(&self, all: &mut Vec<Conversion>) {
        self.fetch(all.iter().flat_map(|conversion| conversion.needs().take(1)));
        all.retain(|&it| self.with_pins(|pins| self.begin(it, pins)) != Ok(Some(false)));
    }

    /// Whether the page is known to hold a store. It is fetched for reading. `None` if there is no room.
    fn is_written(&self, page: Page) -> Result<Option<bool>, Interrupted> {
        let (extent, pages) = (page.extent(), page.as_set());
        let need = Need { extent, goal: Goal::Read, pages, want: PageSet::EMPTY };
        self.with_pins(|pins| {
            let is_written = || !self.memory.holdings(extent).unwritten().overlaps(pages);
            Ok(self.pin(need, pins)?.then(is_written))
        })
    }

    /// A pin for writing counts as a store, after which a page follows no file. So it is taken only of
    /// a page that follows none, and only while the mapping is the one that showed that. Returns whether
    /// it was taken, or `None` to try again.
    fn pin_page(
        &self,
        page: Page,
        need: Need,
        pins: &mut PinSet,
    ) -> Result<Option<bool>, Interrupted> {
        let cached = &self.memory.cached_mappings;
        let region = cached.region(page.addr()).map(|it| it.clip(page.span()));
        let is_marker = |has: Holdings| has.split.contains(page.slot());
        if region.is_none_or(|it| it.mapping.is_anyones_private_file())
            && !is_marker(self.memory.holdings(need.extent))
            && let verdict @ (None | Some(false)) = self.is_written(page)?
        {
            return Ok(verdict);
        }
        let ticket = self.mailbox.ticket();
        let has_asked = self.memory.step(need.extent, |shard, host| {
            let is_marker = is_marker(shard.holdings(need.extent));
            let ask = || {
                cached.dependent_waits.lock().push((page, ticket));
                pins.add(need.extent, ticket);
                shard.acquire(host, ticket, need)
            };
            match region {
                Some(region) => cached.while_mapped(region, ask),
                None => is_marker.then(ask),
            }
        });
        if has_asked.is_none() {
            return Ok(region.is_none().then_some(false));
        }
        let mail = self.mailbox.wait_with(self.patience);
        cached.dependent_waits.lock().retain(|it| it.1 != ticket);
        Ok((unpack!(mail?, Mail::Pages(it) => it) != Outcome::NoRoom).then_some(true))
    }

    /// `None` if there is no room.
    fn try_convert(
        &self,
        conversion: Conversion,
        pins: &mut PinSet,
    ) -> Result<Option<bool>, Interrupted> {
        let Some(is_due) = self.begin(conversion, pins)? else { return Ok(None) };
        if pins.is_empty() {
            return Ok(Some(false));
        }
        for need in conversion.needs().skip(1).filter(|_| is_due) {
            if !self.pin(need, pins)? {
                return Ok(None);
            }
        }
        Ok(Some(self.memory.step(conversion.page().extent(), |shard, host| {
            let has_changed = is_due
                && match conversion {
                    Conversion::Split(page) => shard.split(host, page),
                    Conversion::Join(page) => shard.join(host, page),
                };
            shard.discard_leftovers(host, conversion.page());
            has_changed
        })))
    }

    /// Pins the page and sends for its parts. If another node has been quicker, those must be left
    /// where they are. Returns whether it is still to be converted, or `None` if there is no room.
    fn begin(
        &self,
        conversion: Conversion,
        pins: &mut PinSet,
    ) -> Result<Option<bool>, Interrupted> {
        let mut needs = conversion.needs();
        let first = needs.next().expect("the page is first");
        if let verdict @ (None | Some(false)) = self.pin_page(conversion.page(), first, pins)? {
            return Ok(verdict);
        }
        let is_due = match conversion {
            Conversion::Join(page) => self.memory.holdings(page.extent()).split,
            Conversion::Split(page) => {
                self.populate(page);
                self.memory.holdings(page.extent()).framed()
            }
        }
        .contains(conversion.page().slot());
        self.fetch(needs.filter(|_| is_due));
        Ok(Some(is_due))
    }

    /// An array of results is often untouched until its tasks run, and only content can be split.
    fn populate(&self, page: Page) {
        let (extent, cached) = (page.extent(), &self.memory.cached_mappings);
        let region = cached.region(page.addr()).filter(|it| it.mapping.backing == Backing::Zeroes);
        let Some(region) = region.map(|region| region.clip(page.span())) else { return };
        self.memory.step(extent, |shard, host| {
            let zeroes = Content::default();
            cached.while_mapped(region, || {
                shard.fill(host, extent, page.as_set(), PageSet::EMPTY, &zeroes)
            });
        });
    }

    /// Returns whether there was room.
    fn pin(&self, need: Need, pins: &mut PinSet) -> Result<bool, Interrupted> {
        let ticket = self.mailbox.ticket();
        pins.add(need.extent, ticket);
        self.memory.step(need.extent, |shard, host| shard.acquire(host, ticket, need));
        let outcome = unpack!(self.mailbox.wait_with(self.patience)?, Mail::Pages(it) => it);
        Ok(outcome != Outcome::NoRoom)
    }

    fn with_pins<T>(&self, work: impl FnOnce(&mut PinSet) -> T) -> T {
        let mut pins = PinSet::default();
        let result = work(&mut pins);
        while let Some((extent, ticket)) = pins.pop() {
            self.memory.step(extent, |shard, host| shard.release(host, extent, ticket));
        }
        result
    }

    /// Sends requests together, and waits for none.
    fn fetch(&self, needs: impl Iterator<Item = Need>) {
        self.memory.with_actions(|actions| {
            for need in needs {
                let mut shard = self.memory.shard(need.extent);
                shard.step(actions, |shard, host| shard.prefetch_need(host, need));
            }
        });
    }
}
