//! One writer or many readers, and every copy holds the latest store.

use tessellate_types::{Access, Addr, Extent, Page, PageSet};

use super::{Oracle, require};
use crate::model::page::{Words, clip, first_content, index_of, indices, whole};

impl Oracle {
    /// A frame of a page or a part appears, or comes back with another protection.
    pub fn on_map(&mut self, unit: Page, words: Words, access: Access) {
        let page = whole(unit);
        for index in indices(unit) {
            let frames = &mut self.truth(page).frames[index];
            frames[access as usize] += 1;
            let [readers, writers] = *frames;
            let exclusive = writers == 0 || readers + writers == 1;
            require!(self, exclusive, "{page:?} has {writers} writers and {readers} readers");
        }
        let truth = self.truth(page);
        truth.words = truth.words.or(truth.mapping.filter(|_| unit == page).map(first_content));
        let latest = truth.words.map(|latest| clip(unit, latest));
        require!(self, latest == Some(words), "a copy of {page:?} has {words:?}, not {latest:?}");
    }

    pub fn on_unmap(&mut self, unit: Page, access: Access) {
        let frames = &mut self.truth(whole(unit)).frames;
        indices(unit).for_each(|index| frames[index][access as usize] -= 1);
    }

    pub fn on_load(&mut self, word: Addr, value: u32) {
        self.check_right(word, Access::Read);
        let latest = self.latest(word);
        require!(self, latest == Some(value), "a load of {word:?} saw {value}, not {latest:?}");
    }

    pub fn on_store(&mut self, word: Addr, value: u32) {
        self.check_right(word, Access::Write);
        self.truth(word.page()).words.get_or_insert_default()[index_of(word)] = value;
    }

    pub fn on_discarded(&mut self, extent: Extent, pages: PageSet) {
        let is_discarded = |page: Page| page.extent() == extent && pages.contains(page.slot());
        for (_, truth) in self.pages.iter_mut().filter(|(page, _)| is_discarded(**page)) {
            truth.words = None;
        }
        let stranded = self.futexes.words().find(|word| is_discarded(word.page()));
        require!(self, stranded.is_none(), "a discard stranded the waiters on {stranded:?}");
    }

    /// The pages whose content could not be made again from their mapping.
    pub fn written(&self) -> impl Iterator<Item = (Page, Words)> {
        let pages = self.pages.iter();
        pages
            .filter(|(_, truth)| truth.words != truth.mapping.map(first_content))
            .filter_map(|(page, truth)| Some((*page, truth.words?)))
    }

    pub fn latest(&self, word: Addr) -> Option<u32> {
        Some(self.pages[&word.page()].words?[index_of(word)])
    }

    fn check_right(&mut self, word: Addr, access: Access) {
        let allowed = self.truth(word.page()).mapping.is_some_and(|it| it.prot.allows(access));
        require!(self, allowed, "{access:?} of {word:?} after its right was revoked");
    }
}
