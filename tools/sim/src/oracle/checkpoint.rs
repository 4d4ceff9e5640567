//! A checkpoint holds memory as it was at one moment, each page once.

use std::collections::BTreeMap;

use tessellate_types::Extent;

use super::{Oracle, Truth, require};
use crate::model::page::Content;

impl Oracle {
    /// The truth at this moment, for a cluster that has no frames yet.
    pub fn at_cut(&mut self) -> Oracle {
        let waited_on = self.futexes.words().next();
        require!(self, waited_on.is_none(), "a cut left out the waiters on {waited_on:?}");
        let frameless = |truth: &Truth| Truth { frames: Default::default(), ..truth.clone() };
        let pages = self.pages.iter().map(|(page, truth)| (*page, frameless(truth))).collect();
        Oracle { pages, ..Oracle::default() }
    }

    /// Also forgets the content that was rightly left out, as a restart would.
    pub fn check_checkpoint<'a>(
        &mut self,
        parts: impl Iterator<Item = &'a BTreeMap<Extent, Content>>,
    ) -> Result<(), String> {
        let mut saved = BTreeMap::new();
        for (extent, content) in parts.flatten() {
            for &(slot, words) in content {
                let page = extent.page(slot);
                let then = self.truth(page).words;
                if then != Some(words) {
                    return Err(format!("{page:?} was saved as {words:?}, and held {then:?}"));
                }
                if saved.insert(page, words).is_some() {
                    return Err(format!("{page:?} was saved twice"));
                }
            }
        }
        if let Some((page, _)) = self.written().find(|(page, _)| !saved.contains_key(page)) {
            return Err(format!("{page:?} is missing from a checkpoint"));
        }
        self.pages.iter_mut().for_each(|(page, truth)| truth.words = saved.remove(page));
        Ok(())
    }
}
